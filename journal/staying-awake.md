# Keeping a lent desktop awake

## The problem

Debian's GNOME suspends a desktop after 15 idle minutes, and its login screen after 20. A host is lent once it is idle, so on default
settings every job would lose its host within a quarter of an hour, and its holders too.

## Options

| Option | Found |
|---|---|
| Change GNOME's settings | It outlasts the job, is the owner's business, and has to be done for each user and the login screen. |
| logind's `idle` lock | Needs no rights. But GNOME keeps its own idle timer and then calls `Suspend`, and other desktops take that lock to forbid locking the screen. Not run. |
| A `delay` lock on sleep | Buys five seconds. |
| **A `block` lock on sleep** | Chosen. polkit refuses it to a user without a session, so `--service` installs a rule for that one action. |

Before systemd 257 a lock does not stop its own user. So an agent that was started inside a GNOME session also takes GNOME's own lock. That has not been run.

The lock is held by `systemd-inhibit ... cat`, whose input is a pipe from the agent. So it ends with the agent however that dies, and needs no D-Bus library.
The agent takes it once at its start, so that `doctor` can name a missing rule before any job is lost to it.

## Against a real GNOME

`python -m drills.desktop sleep FOLDER` ran once, on an emulated Debian 13 with systemd 257. The login screen's timeout was 60 s, and a note stood in for the suspend itself.

| | |
|---|---|
| No job | GNOME suspended it 135 s after the login screen's start |
| A job, with the agent as its service | Still awake after 269 s |
| `host reclaim` | The lock had gone within 0.5 s |
| Without the polkit rule | "Interactive authentication required", which `doctor` showed. With the rule back the agent took the lock unasked. |
| `systemctl poweroff --check-inhibitors=yes` under the lock | Accepted |

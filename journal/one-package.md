# One package, and desktops that are imaged afresh

Installing meant `pip install .` from a checkout on each of 4,000 desktops, with a network and a compiler. Nothing showed a host's version, and a
desktop that was imaged afresh could not join again ([2312](bugs/2312-imaged-desktop-cannot-rejoin.md)).

## Whose Python

Debian 12, Ubuntu 24.04 and Debian 13 have Python 3.11, 3.12 and 3.13, and most of our libraries are compiled for one of them.

| Option | Why, or why not |
|---|---|
| A package for each release | Three files to hand out, and an upgrade of the OS breaks the agent |
| Our own Python inside | One set of libraries, but we would answer for every fix to Python and its OpenSSL on every desktop |
| Debian's own libraries | Too old: `aiohttp`, `click` and `cryptography` are all below what we need |
| **One virtual environment with `lib/python3.11`, `3.12` and `3.13`** | Its `bin/python` is the system's, which finds its own folder with no code of ours. Equal files are hard links. |

Only the last was built. It is 73 MB, 313 MB installed, and takes 20 s to build once the engine exists. Bytecode is compiled at installation, for the one Python that is there,
and again by a trigger if that changes. The engine's static libraries are under the LGPL, so the script also fetches their exact sources.

## A name passes to a new key

| Option | Why, or why not |
|---|---|
| A new name inside, and the old one for show | No checks change, but every record, `drain`, `revoke` and history would need the mapping |
| Swap the key in the ledger, and nothing more | Only renewal looks at the key. The old disk, or a stolen one that was revoked, would be let in for up to a year. |
| **A number in the certificate** | Controllers and vaults refuse a lower one than the ledger's. The name is the same holder as before, with an empty disk, which the pool already understands. So it never counts twice. |

The number comes from the clock, so a ledger that lost a replacement cannot give it again. A higher one than the ledger's is admitted, since only a broker can have
signed it, and the ledger learns it at renewal. A controller of 0.4.0 does not read the number. Under one, two folders with one name are treated as clones are, and a revoked name is not given again.
Hosts do not check each other's numbers, just as they do not check revocations.

## Who may replace whom

The first idea was "any host that is not in touch". But clones of one image often have one hostname, and half of a lab is off or asleep at any time, so they would push each other out at every imaging.
So an unattended join sends digests of the firmware's serial numbers and of the built-in network cards, and replaces only the same machine. Serial numbers alone fail on cheap
boards, which all have the same. `/etc/machine-id` is the opposite of what is needed: it is cloned with an image, and changes with a new one. These digests guard against accidents. Whoever has the lab's token can give `--replace`.

A host that is in touch is never replaced. A new leader lists every host as away, so that counts only once a controller has seen the host go, or has had 20 s to hear from it.
A host that was joined by hand has no hardware on record, so the first machine of its lab to come with its name while it is off takes it. That is how a pool of 0.4.0 is imaged onto the package.

The same digests, kept beside the key, tell a clone that its folder is the master's. It deletes that before the agent starts, without asking the pool. They are written before the key is made,
since a master that never reached the pool would otherwise hand one key to all its clones.

## The units

`tidepool-join.service` says that it is ready after that local check, and joins afterwards. As a one-shot unit it would hold up the boot of every desktop while the pool is down. It retries by
failing, so a new token is read with no more code. A preset keeps an image's first boot from enabling the broker and the controller too.

The AppArmor profile is for Tidepool's own command, and passes to its children. One for `/usr/bin/bwrap` would give user namespaces to every user's programs, and Ubuntu's own for bubblewrap denies what a restore needs.

## An owner's command

`idle_command` exits with 0 or 1. Anything else, or 5 s of silence, is treated as logind's silence is: the host is not lent if that is so from the start, and is taken back once it has lasted 10 s.
It adds to the other signs, and never overrides them. A command that cannot be killed, as on a dead mount, is not started again beside itself.

## Runs of `drills.package`

Each desktop had one emulated core, and apt took 2 to 4 minutes. The drill's first form allowed an upgrade to lose 20 s. It now allows 10, and upgrades as soon as 20 s are unsaved.

| Code | Debian 12 | Debian 13 | |
|---|---|---|---|
| First form | 1.6 s lost; passed whole | 2.4 s; failed only at its end | The purge left AppArmor's cached profile, which it now deletes |
| Stricter | 36 s | 35 s | [2870](bugs/2870-stop-during-a-capture-saves-nothing.md) |
| That fixed | 13 s | 15 s | A save of 12 s ago counted as recent enough |
| That fixed | 16 s | 11.1 s | On 12 the job was saved, but its capture paused it for 17 s, probably since apt has twenty times the agent's weight on the one core. On 13 there was no second capture: probably the first was saved only during the stop, and `Freshness` accepts one of up to 20 s |
| A capture from before the stop is the last only if it is under 5 s old | 1.7 and 1.3 s; both passed whole | 3.1 and 1.5 s; both passed whole | Each job was captured twice, and resumed from the second |

The drill starts apt just as the job's first capture begins. So the stop met a save in flight, and took it for the last one, although it was 11 or 16 s old by then.

| Option | Why, or why not |
|---|---|
| Raise the unit's `CPUWeight` in `prerm` | The first guess, and not tried. On 13 the pause was only 1.7 s, so it would not have helped there. |
| Keep the job frozen after its last capture | It would do no work that is thrown away, but would resume from the same point at the same time. |
| Do not count a pause as unsaved work | That changes the figure, and not the loss on 13. |
| **Capture again** | It costs one small delta, within the same 20 s. |

The package's libraries also saved and restored a job under Python 3.12.1, and it installs in a chroot without a running systemd. No Ubuntu was tried.

## A new administrator's try

Tokens, groups, usage, the audit log, `campuses`, `join --replace` and `idle_command` did what the manual says, on a local pool under conda's Python 3.12. Adding 300 users took 1.4 s.
Of 60 ways to save a list of users, none was misread, and 18 were refused with the cause. These were fixed:

- `--campus` replaced a job file's `campuses`. Now it can only narrow them. Taking what both allow would silently ignore part of a flag.
- `hold A B` and `save A B` waited for A before asking for B.
- An image's extended tar headers were read whole. One member's may now take 32 KB. Skipping them would lose the size of a layer over 8 GB.
- The agent used `os.memfd_create` in one place, which conda's Python lacks.
- An Executor advised `release` for a job that it had cancelled, and `--expires 1y` was refused.

A restricted job is admitted if two labs remain, but with only one host in each it can never be saved. `status` says so.

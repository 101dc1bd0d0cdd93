# An exit with 85 that the command hides

## The problem

`./simulate | tee log` ends with `tee`'s code. If `simulate` exits with 85 on its own timer, the job succeeded with its work half done. An exit that the pool had
asked for [already went back](checkpoint-signal.md). Only a parent learns an exit code, and the tracer that saw them all [cost too much](outside-signals.md).

## Seeing it

| Option | Found |
|---|---|
| A pidfd for each process, and its exit information | It needs Linux 6.15, and a brief process is gone before anyone has opened one. Not built. |
| Process accounting, or the kernel's process connector | The first needs root. So does the second before Linux 6.6. Not built. |
| A preloaded `_exit`, or `pipefail` set for every shell | The first misses Go and static programs. The second breaks `yes \| head`, and misses every other wrapper. Not built. |
| **A seccomp filter that hands over only `exit` and `exit_group` with 85** | Exact. The kernel caches its verdict on every other call. A guest's process 1 runs the same code. |

A signal can call a handover off. If its handler lacks `SA_RESTART`, the exit then returns, and glibc crashes on purpose. A listener that blocks in its
`ioctl` still hears that something was called off, where one that polls does not. So that counts as an exit with 85, and a crash right after it is read as one.
A test has a timer of 20 kHz.

With `restart_files`, every open for writing is handed over too, so a call-off is seldom an exit. That listener polled at first, and behind `| cat` 100 of 100 jobs wrongly succeeded
with the 20 kHz timer (0 of 100 at 100 Hz).

| Option | Found |
|---|---|
| Count each call-off as an exit | It would fail every sound job with a timer. Not built. |
| Excuse it if a call follows | The next stage's own open would excuse it. Not built. |
| A second listener for exits | The kernel allows one. |
| **Lose the instance if a process that could have made the call has ended about then** | 0 of 30 wrong. A program that opens 500 files under a 10 kHz timer still succeeds. |

The listener now blocks, and gaps in the calls' numbers show call-offs that it has not yet heard. Process 1 makes one last call itself, so none is unjudged at the end.
The price is that a shell's SIGCHLD looks the same. 500 rounds of `/bin/true & echo >>log` lost the instance in 10 of 10 runs, and 300 rounds of pipelines and redirections in 0 of 10.
`TIDEPOOL_OWN_85=1` for the whole job ends that doubt.

## What to do about it

| Option | Right for | Wrong for |
|---|---|---|
| Start the command again | `prog \| tee` | `prog; echo done` prints twice. A tool whose 85 means something else loops for ever. |
| End the command at that exit | Both of the first | A wrapper that tidies up and passes the code on, and that tool again |
| **Let it run on, save nothing, and fail it if it ends with 0** | All: no wrong answer and no loop | Nothing, but such a tool needs `TIDEPOOL_OWN_85=1` |

Safe points are declined meanwhile, since a restore would forget the doubt. A script that starts the program again itself is believed: process 1 looks for a
new process with the same arguments, environment and directory. It can miss a very brief one, and the job then fails, which is the safe side.

## What a second reader found

Fifteen wrappers were tried. `timeout`, `mpirun`, `flock`, `time`, `strace`, Python's `subprocess` and a 32-bit program passed the code on as before.

| Case | It did | Now |
|---|---|---|
| `a; b`, where both save by 85 | Succeeded, with `b` built on half of `a`'s work, since the command's own 85 was taken to pass on every earlier one | It fails at its first restart, if `b` began after `a` had exited |
| `until mpirun prog; do :; done`, or a subshell there | Failed at its end. Ranks get a new environment each time, and a fork has no arguments of its own. | An exit and the ancestors that pass it on are one doubt, which a new start of any of them ends |
| A large `fallocate` under a timer signal | Failed with "a process exited with 85", and was never saved | Calls that were called off in the second before a handover count as attempts at it |

The first was left at first, because a loop over cases that remembers the code looks the same, and is right. That loop now fails within one interval and names
`TIDEPOOL_OWN_85=1`, which is better than a wrong answer after a day. So does a script that answers 85 with other arguments. One that offers a safe point before the new start
is not saved there. Confirming that capture once the program starts again would mend it, at the price of a third kind of provisional capture. Not built.

The third row left a hole: a hidden exit that a signal calls off, within a second before another process's large `fallocate`. Such an excuse is now judged as it is with `restart_files`.

## Whose call it was

The kernel says only that *a* call was called off. Excusing it by a later call [was unsound](bugs/2404-exit-85-excused-by-the-next-program.md), however the caller was compared.

| Option | Verdict |
|---|---|
| Hand over only exits, and refuse a large `fallocate` | Every call-off is then an exit. But the `fallocate` tool and musl's `posix_fallocate` would fail. |
| Hand over every exit, to learn who died without one | A signal could then crash any program at its end. |
| **Suspect every process that was there** | An exit that fails crashes its process. So a suspect that ends unseen leaves the job in doubt for good. |

A suspect is acquitted by a call of its own that is handed over, by sleeping where it cannot be in a handler, or by living for 2 s more. That last is the one assumption left:
that no handler takes longer, while another process makes a large `fallocate`.

The suspects are all who lived at the last roll, and every pid given out since. A roll counts only once no older call-off can be unheard. A first design had process 1 make a call of its own
for that, but a pause could call that one off too. Now an alarm interrupts the listener, which the kernel allows only when it has nothing left to tell. The price is on the safe side: a job fails if a
signal calls off a large `fallocate`, or an exit 85 that the script deals with, within 5 s of any process's end.

After a restore the shim has every call restarted, and call-offs were ignored. That left three holes. A test of each failed before:

| Where the shim wrapped no handler | Now |
|---|---|
| Past 128 different handlers | Each signal has a slot more. |
| Under a debugger, where process 1 could not trace | It [needs no tracing](snapshot-identity.md#starting-without-tracing) until the first handler is set. |
| In a 32-bit program, or where a debugger came later | Process 1 sees the handler being set. While such a process lives, any call-off leaves the job in doubt. |

## Logs that the restart would empty

The same hold shows where the job's output goes. If a file behind `>` or `2>` has something in it, an exit with 85 that the pool asked for is no safe point, and the job goes back.
One that was not asked for still restarts, as it would under HTCondor. At other safe points `2>file` is now declined as `>file` was.

A log that the program itself opens with `"w"` is emptied too, and `check` says so. Declining safe points for it was rejected: from outside it looks the same as a log that is opened
with `"w"` at first and with `"a"` after a restore, or as a state file that is kept open, and those programs would never be saved.

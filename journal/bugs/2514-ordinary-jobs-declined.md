# 2514: three ordinary things can decline every snapshot of a job

State: open. The job runs on with the right answer, and `status` gives the cause.

**Found by** [drills.unchanged](../unchanged-programs.md) and by probes of single states.

| The job | Cause | Seen |
|---|---|---|
| Writes to a terminal of its own all the time, as under `script` | CRIU would read the unread text and write it back through the terminal's translations, so a guard declines it. | `habits/terminal.sh`, at 100 lines a second, was restored 15 times in one run, and never saved in another, on a busier machine. `mpirun` was declined at times. |
| Runs or maps a file with a newline in its path | procfs prints it as `\012`, and CRIU opens that name. | `habits/odd-names.sh` was never saved. |
| Binds a Unix socket by a relative path, and leaves that folder | CRIU cannot find the socket's file, and blames the kernel's age. | Only in a probe. |

No fix has been tried.

**Tests.** `tests/snapshot/test_known_declines.py`, as strict expected failures.

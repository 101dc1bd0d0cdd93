# 2514: three ordinary things can decline every snapshot of a job

State: partly fixed. The job runs on with the right answer, and `status` gives the cause.

**Found by** [drills.unchanged](../unchanged-programs.md) and by probes of single states.

| The job | Cause | Seen |
|---|---|---|
| Writes to a terminal of its own all the time, as under `script` | CRIU would read the unread text and write it back through the terminal's translations, so a guard declines it. | `habits/terminal.sh`, at 100 lines a second, was restored 15 times in one run, and never saved in another, on a busier machine. `mpirun` was declined at times. |
| Runs or maps a file with a newline in its path | procfs prints it as `\012`, and CRIU opens that name. | `habits/odd-names.sh` was never saved. |
| Binds a Unix socket by a relative path, and leaves that folder | CRIU cannot find the socket's file, and blames the kernel's age. | Only in a probe. |

**Fix.** The path is now read from the mapping's link, and the socket's folder from `SIOCUNIXFILE`. Process 1 reads a terminal's text and writes it back with the translations off.
It keeps a lone end of file too, which `script` types when it has no input. `terminal.sh` and `odd-names.sh` then ran under a save every half second with no decline.

**Still open.** The kernel counts only a terminal's first 4,095 bytes. How much fits behind them depends on the sizes of the writes, so text that was read out might not go back. Typed lines are declined too, since their ends would be lost.

**Tests.** `tests/snapshot/test_kernel_state.py`, and a strict expected failure in `test_known_declines.py`.

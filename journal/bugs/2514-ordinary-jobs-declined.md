# 2514: three ordinary things can decline every snapshot of a job

State: fixed.

**Found by** [drills.unchanged](../unchanged-programs.md) and by probes of single states.

| The job | Cause | Seen |
|---|---|---|
| Writes to a terminal of its own all the time, as under `script` | CRIU would read the unread text and write it back through the terminal's translations, so a guard declines it. | `habits/terminal.sh`, at 100 lines a second, was restored 15 times in one run, and never saved in another, on a busier machine. `mpirun` was declined at times. |
| Runs or maps a file with a newline in its path | procfs prints it as `\012`, and CRIU opens that name. | `habits/odd-names.sh` was never saved. |
| Binds a Unix socket by a relative path, and leaves that folder | CRIU cannot find the socket's file, and blames the kernel's age. | Only in a probe. |

**Fix.** The path is now read from the mapping's link, and the socket's folder from `SIOCUNIXFILE`. Process 1 reads a terminal's text and writes it back with the translations off.
It keeps a lone end of file too, which `script` types when it has no input. `terminal.sh` and `odd-names.sh` then ran under a save every half second with no decline.

**A full terminal** was left at first. The kernel counts only its first 4,095 bytes, and how much fits behind them depends on the sizes of the writes: 12,032 to 22,048 bytes
in 26 even patterns and 300 random ones. It makes buffers until they pass a limit, so small writes and then two of the largest put back more than any of those. If that should
ever fail, the instance goes back to its checkpoint. Holding the writer back until the reader has caught up would not have helped a job whose reader is slow.

Typed lines still decline a snapshot until they are read, since their ends would be lost. So does output that the job has stopped by `tcflow`.

**Tests.** `tests/snapshot/test_kernel_state.py` and `test_full_terminals.py`.

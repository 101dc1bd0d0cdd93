# 4308: the next case on stdin hides an exit with 85

State: fixed.

**Found by** independent testing of jobs' ends. In `solve <a; solve <b` the first exited with 85, and the job succeeded half done. So did one whose second stage read a half-done file in `/var/tmp`.

**Cause.** A new start was known by its arguments, environment and folder alone. And `/var/tmp` was not among the folders that are watched.

**Fix.** With another stdin, a run counts as a new start only once a file that the first wrote has been read. Comparing stdin alone would fail `until echo a | solve`, as each pipe is new.

**Left.** A program whose state is only empty files has nothing to read, and is believed as before.

**Tests.** The last of `tests/runtime/test_hidden_exits.py`, and the scratch file's in `tests/snapshot/test_snapshot_contract.py`.

**Cost, found by independent testing of this fix.** `until echo 12 | solve` now fails if the program resumes only by seeing which outputs exist. A `stat` leaves no trace, and a pipe's content is gone once read.
The fix stays, as a wrong answer is worse. It is an expected failure of [222](222-loop-that-remembers-85.md).

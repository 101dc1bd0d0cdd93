# 825: a script that copied its log before it began it again was failed

State: fixed.

**Found by** independent testing of the fix of [213](213-exit-85-empties-a-log.md). `cat part.log >>all.log; solve >part.log` failed at its second start. That fix caused it.

**Cause.** Only a read between the program's exit and the script's counted, and not one by the next start.

**Fix.** `init/first_uses.py` has the kernel say whether a start first read the file or first changed it.

**Wrong turn.** The access time cannot tell: a script that reads its log after emptying it leaves the same.

**Cost.** One inotify descriptor for a start that has such a log.

**Test.** `tests/runtime/test_logs.py`: the case with `part` in `test_a_file_has_what_the_job_meant_after_exits_with_85`. The test of a job that must fail polled its log with `grep`, which now counts as having read it, so it waits for the file's time first.

# 834: the child of a background save wrote over the job's log

State: fixed.

**Found by** independent testing of clients and ordinary jobs. With no fault, 24 of 60 lines were destroyed when `write` logged a line. The fix of [211](211-background-save-misses-work.md) caused it.

**Cause.** The child opened each file anew, at its position at the fork, so as not to hold the job's locks. The job wrote on from there, and so did the child.

**Fix.** A file that is only written, and has no lock, stays shared as after any fork. The child only appends to any other.

**Cost.** None.

**Test.** `test_the_child_writes_over_none_of_the_jobs_lines` in `tests/runtime/test_background_saves.py`.

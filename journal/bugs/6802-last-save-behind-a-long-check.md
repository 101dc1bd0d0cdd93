# 6802: a time limit or a stopping agent does not wait for a long check

State: open. A trial in which the time limit waits up to ten minutes for the check passed the tests of the core, and was not run on a pool. Nothing was tried for a stopping agent.

**Found by.** Independent testing of the core, with [6800](6800-captures-reread-all-data.md). A time limit's last save was missed behind a capture of 63 s.

**Cause.** No capture begins until the one before has had its software and data checked. Since 6800 that is slow only if the job has had much of them open since the previous capture.
Only unsaved work is lost.

**Test.** `tests/host/test_last_save_behind_a_check.py`.

# 6802: a time limit or a stopping agent does not wait for a long check

State: open for a stopping agent, for which nothing was tried. A time limit now waits up to ten minutes for the check, while the job runs on. That passes the tests of the core and the simulation, and a long check was not run on a pool.

**Found by.** Independent testing of the core, with [6800](6800-captures-reread-all-data.md). A time limit's last save was missed behind a capture of 63 s.

**Cause.** No capture begins until the one before has had its software and data checked. Since 6800 that is slow only if the job has had much of them open since the previous capture.
Only unsaved work is lost.

**Test.** `tests/host/test_last_save_behind_a_check.py`.

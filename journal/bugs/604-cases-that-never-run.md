# 604: the tests leave out the cases that need a guest image

State: open.

**Found by.** A review of the checks.

**Cause.** `scripts/test` builds no image, so 15 cases are skipped. Tests of rot are skipped where `/tmp` is a tmpfs. The `promises-*`
scenarios have not all been run on this version.

**To try.** Nothing has been tried.

**Test.** `tests/test_reach_of_checks.py`.

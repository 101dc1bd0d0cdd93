# 862: a job that really failed was tried for ever while the only other lab was unfit

State: open for the cost below.

**Found by** independent testing of the fix of [405](405-broken-lab-fails-the-queue.md). It was still queued after 8 instances. That fix caused it.

**Cause.** Any host that was in touch counted as able to give a second opinion.

**Fix.** One that says that it is unfit does not. One that is reclaimed or benched counts for ten minutes from the first failure, as a drained one does.

**Cost.** A broken lab's word is believed once every other lab has been in use for that long.

**Test.** `tests/site/test_site_evidence.py`: `test_no_second_opinion_is_awaited_for_ever_from_a_lab_that_is_in_use`.
The expected failure for that is in `tests/site/test_site_open_bugs.py`.

## Attempt

Built, run and dropped: a host that is in use was awaited for 16 hours. The expected failure passed, and the test above failed, as its job had no verdict after an hour.
In both tests the controller sees the same: every start in one lab exits with 1, and the other lab is not lent. So a longer wait only trades one for the other, and would hold back every real failure for as long.

# 993: a job that had read answers ahead could wait for ever at its next offer

State: fixed.

**Found by** a run of CI that never ended. The test of such a job hung in 3 of about 280 runs.

**Cause.** While no save is wanted, a lone worker's offers on `TIDEPOOL_FD` are answered ahead of time. When one is wanted, the host takes the unread answers back, and gives one again for each offer that it finds unanswered. It counts those as offers less answers read. A job that had read more than it asked for made that count negative, so if it was between its offer and its read just then, it was never answered.

**Fix.** Such a job is never saved at a safe point anyway, so it is given a batch of answers, and goes on with the reason in `status`.

**Why the run never ended.** The limit of 300 s on each test raises an exception from a signal handler. uvloop runs that handler as a callback, and logs what it raises, so no test that waited in the loop was ever ended. Its temporary folder showed which test it was. Now `faulthandler` ends such a test after 600 s, with every thread's stack.

**Cost.** None.

**Test.** `test_such_a_job_is_answered_if_a_save_is_wanted_in_the_middle_of_its_offer` in `tests/runtime/test_offers.py`.

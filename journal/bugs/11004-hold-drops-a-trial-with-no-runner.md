# 11004: `hold` dropped a trial's work if the job had no runner in the ledger

State: fixed. A hold dropped work, and did not say so.

**Found by** independent testing of the core.

**Cause.** A line that was begun without brokers can have trials and no runner. The broker took only a job with a runner to have unsaved work.

**Fix.** A trial counts too, for requests and for `status`. If the last trial is dropped, a request fails, as it does when an epoch closes.

**Test.** `tests/site/test_site_fresh_saves.py`: the last.

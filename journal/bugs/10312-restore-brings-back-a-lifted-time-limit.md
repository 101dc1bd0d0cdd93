# 10312: a restore undid `edit --time-limit none`

State: fixed.

**Found by** independent testing of procedures. The job failed on its old limit.

**Cause.** A save that came back could only raise limits, and "none" meant no change.

**Fix.** A save that names its limits and has no time limit lifts the job's, unless the ledger has a later save. Reading showed that a save also lacked the time that a job had lost by sharing cores, so that it could fail early. It now has that.

**Test.** `test_a_time_limit_that_was_lifted_stays_so` and the next, in `tests/broker_core/test_core_lost_ends.py`.

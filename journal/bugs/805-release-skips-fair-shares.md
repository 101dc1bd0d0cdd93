# 805: released jobs skip fair shares

State: open.

Found by an independent record of clients' requests.

**How it shows.** A user with 1 share released 36 held jobs that had checkpoints, and took all 6 slots from a user with 100 until they had run.

**Cause.** A held job with a checkpoint stays with its campus, which looks after its copies. A release makes it `restoring` there, so it never passes the fair queue, and the controller puts it before all new jobs.

**No fix was attempted.** It needs a state in which a campus keeps a job's copies and may not start it until the broker gives it a turn, which changes the dispatcher, the controller and the protocol.

**Test.** `test_a_released_job_waits_behind_a_user_with_fewer_slots` in `tests/broker_core/test_core_shares.py`, an expected failure.

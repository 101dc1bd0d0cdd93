# 1056: a still helper with unread input failed its job

State: fixed.

**Found by** independent testing of ordinary jobs. `seq 10000 | python3 search.py` stopped reading early and left a server in `accept`. The job failed after 10 minutes.

**Cause.** A leftover was idle only with an empty pipe, and a helper only if it kept waking.

**Fix.** One that was never seen to read, and is wholly still for 15 s, is ended. If its wait may have a timeout, it gets almost the 10 minutes first, since `sleep 20; cat` is a filter.

**Cost.** A job with a helper of that second kind ends 10 minutes late.

**Tests.** `test_nor_does_one_that_is_wholly_still_beside_unread_input` and the next, in `tests/runtime/test_leftovers.py`.

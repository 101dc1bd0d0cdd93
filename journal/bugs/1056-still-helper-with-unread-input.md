# 1056: a still helper with unread input failed its job

State: fixed.

**Found by** independent testing of ordinary jobs. `seq 10000 | python3 search.py` stopped reading early and left a server in `accept`. The job failed after 10 minutes.

**Cause.** A leftover was idle only with an empty pipe, and a helper only if it kept waking.

**Fix.** One that was never seen to read, and is wholly still for almost the 10 minutes, is ended. No less will do, since `sleep 20; cat` is a filter.

**Wrong turn, found by independent testing of this fix.** A wait with no timeout got only 15 s. A filter that waited for its alarm was so ended, and the job succeeded without its log.

**Cost.** A job with such a helper ends 10 minutes late.

**Tests.** `test_nor_does_one_that_is_wholly_still_beside_unread_input` and the next, in `tests/runtime/test_leftovers.py`.

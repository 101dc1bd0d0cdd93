# 5400: a draft was dropped when its host lost the brokers

State: fixed.

**Found by** independent testing of the core.

**Cause.** Such a host cannot finish a capture, so its job is moved by force. That move set out from the last save, without the rescue that follows a loss.

**Fix.** It makes the same rescue first.

**Test.** `test_a_draft_is_saved_before_its_job_leaves_a_host_that_reaches_no_broker`.

**Cost.** The move waits for one save.

# 11182: a key was accepted again with a higher `max_memory`

State: fixed before any release.

**Found by** independent testing of the fix of [10215](10215-max-memory-past-every-host.md), which caused it. The second submission returned the first job, with its lower maximum, where it should have been refused.

**Cause.** The stored maximum may have been lowered, so any higher one counted as the same, even if nothing had been lowered.

**Fix.** The second submission's maximum is lowered by the same rule, and must then be equal.

**Test.** `test_a_job_is_shown_no_larger_a_machine_than_some_host_is` in `tests/broker_core/test_core_steering.py`.

# 1166: `hold` did nothing to a job that the pool held for want of a copy

State: fixed.

**Found by** independent testing of the core. The job started by itself when a holder's disk came back.

**Cause.** `hold` skipped every held job, but that one hold ends without a release.

**Fix.** It gets the code `held_by_owner`, in an array too. It keeps its words until a copy turns up, since drains know by them that there is none to wait for ([852](852-drain-waits-for-copies-that-are-gone.md)).

**Cost.** A hold of an array makes one more pass over its records.

**Test.** `test_an_owners_hold_outlasts_the_return_of_a_copy` in `tests/broker_core/test_core_upkeep.py`.

# 1026: jobs that only sent their results counted against their owner's share

State: fixed.

**Found by** reading the code, and shown in the broker's core: a user with no running job lost her turn to one who had one.

**Cause.** A `finishing` job has given up its slot, but was counted as having one. Behind a thin uplink that lasts minutes.

**Fix.** It is not counted.

**Cost.** Slow uploads no longer hold back their owner's next jobs. Their directories still take the hosts' disks, which does.

**Test.** `test_a_job_that_only_sends_its_results_takes_none_of_its_owners_share` in `tests/broker_core/test_core_shares.py`.

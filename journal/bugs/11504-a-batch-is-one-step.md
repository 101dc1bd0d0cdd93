# 11504: a batch of submissions with many parents stalled the leader for seconds

State: fixed. The largest batch still [passes a quarter of a second](../bounded-steps.md#not-yet-bounded).

**Found by** independent testing of load. In one batch, 100 jobs each waited for 700 of 20,000 queued ones. Steps took 3 to 4 s, and the controller gave the leader up. 0.6.0 has it too.

**Cause.** Each name opened its job's volume to see whose it was, and again to list its reruns. Only 64 volumes stay open, so names in no order decompressed one each.

**Fix.** A volume already says whose its jobs are, and their state. One that has succeeded or never had a turn needs no rerun. So neither opens it, and that batch takes 0.55 s of CPU in place of 2.2.

**Rejected.** A step for each submission. A batch is one numbered change, whose repeat must get the same answer.

**Test.** `test_to_wait_for_packed_jobs_opens_no_volume` in `tests/broker_core/test_core_many_reruns.py`.

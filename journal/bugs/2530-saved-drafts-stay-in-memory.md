# 2530: a draft that was saved stays in its peer's memory

State: fixed.

**Found by** simulating the target pool. Hosts refused drafts for which the controller counted gigabytes free, and 11 jobs of 465 were without drafts for hours.

**Cause.** A host drops only what the record has outlived. A neighbour's draft that became the saved checkpoint, as after a loss, so stayed until the next save. That is now hours away.

**Fix.** A peer frees it once the record names a later draft on a peer. While writes are dear, a refusal also pauses drafts for at most two minutes, and not thirty.
Together these took refusals in four hours from 1,101 to 256, and the 99th percentile of unprotected work from 7,155 to 1,879 s.

**Test.** `test_a_draft_that_was_saved_after_a_loss_leaves_its_peers_memory`, in `tests/simulator/test_target_pool.py`.

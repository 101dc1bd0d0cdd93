# 1094: on a full disk, `local start` left a node running that `local ps` called stopped

State: fixed.

**Found by** independent testing of full disks. `local kill` and `local down` could not find it either.

**Cause.** The launcher forks a node and then records its process. If that write failed, the launcher ended with a traceback, and the node ran on.

**Fix.** The launcher kills a node that it cannot record, and says why.

**Cost.** None.

**Test.** `test_a_node_that_a_full_disk_cannot_record_is_not_left_running` in `tests/deploy/test_local_pool.py`.

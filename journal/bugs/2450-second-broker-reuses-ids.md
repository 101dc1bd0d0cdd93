# 2450: the second of two brokers could give out the first's ids again

State: fixed. No release had it.

**Found by** reading the fix of [922](922-pools-that-shrank-to-one-or-two.md).

**Cause.** A cold start assumed that every write to etcd is on two disks, so that giving up one broker loses nothing. Once the first of two could go on alone, that was false. If the administrator then gave up the first, the second skipped no ids, and nothing could be merged.
Both would also have founded a generation of the same number, so neither would have given way.

**Fix** (`replication/cold_start.py`). Giving up the first of two counts as giving up a majority. Any such founding from etcd skips 1,000 generations, so the side that the administrator chose outranks the other.

**Cost.** Ids jump in one more case.

**Tests.** The last of `tests/server/test_pools_that_shrank.py` and of `tests/server/test_cold_start_choice.py`.

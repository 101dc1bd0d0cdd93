# 10221: after a restore, `mremap` failed on a reserve that `mprotect` had taken up

State: fixed.

**Found by** independent testing of snapshots. The call failed with `EFAULT`, since the range was two mappings where it would have been one.

**Cause.** A restore fills each mapping at another address and then moves it. Anonymous memory remembers where it was first written, and the kernel joins two mappings only if those places follow one another, and if they do not both have a record of their own for reverse mapping.

**Fix.** The engine grows each plain mapping from one page that it has written at the mapping's own address. If that is taken, it begins further down and grows through it. A mapping that touches the one before grows from that one.

**What is left.** Two parts that have content, with an empty one between them, were perhaps once one mapping, and are not joined again. Nor are pages that forked processes share, which Linux does not join either.

**Cost.** Three more calls and a fault for each mapping with content, in a restore. With 20,000 it took 0.83 s for 0.70 (medians of three, on a busy machine).

**Test.** "a reserve that is taken up in steps" in `tests/snapshot/test_shared_state.py`.

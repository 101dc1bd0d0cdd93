# 6103: A page that left swap during a dump could be saved as a hole

State: fixed.

**Found by** reading the collector. It was not shown with real swap.

**Cause.** `mincore` takes a swapped page of shared memory for a hole, and the use of swap was read only afterwards.

**Fix.** It is read before too. On a host that has anything in swap, that is one more read of `smaps` in the pause. A page would now have to leave and come back between the two, while its job is frozen.

**Test.** `tests/snapshot/test_swapped_pages.py`.

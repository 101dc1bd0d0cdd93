# 606: the manual contradicts itself, and the newest formats have no stored pool

State: partly fixed.

**Found by.** An independent listing of the manual's promises, which found 22 contradictions.

**Fix.** The package now calls itself 0.4.0. A pool that f0639de wrote, with three brokers, a cold file and blobs in a vault's log, is among the fixtures.
Only blobs that arrive together reach that log, so a first try with one submission at a time left it empty.

**Still open.** The contradictions have not been gone through.

**Test.** `tests/fixtures/test_stored_pools.py`.

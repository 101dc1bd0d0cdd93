# 915: `fetch`, `remove` and a power cut left an empty file and no other copy

State: fixed.

**Found by** independent testing of the clients.

**Cause.** `fetch` synced nothing, and the manual's first example removes the job straight after it.

**Fix.** It syncs the file system before it reports success.

**Cost.** It also waits for other programs' unwritten data on that disk: beside a busy writer, a fetch of 200 jobs took 8.7 s, against 2.3 s. A sync of each file would take minutes for 100,000 small ones.

**Test.** The last of `tests/files/test_unpacking_beside_others.py`.

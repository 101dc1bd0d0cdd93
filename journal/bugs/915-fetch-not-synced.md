# 915: `fetch`, `remove` and a power cut left an empty file and no other copy

State: fixed.

**Found by** independent testing of the clients.

**Cause.** `fetch` synced nothing, and the manual's first example removes the job straight after it.

**Fix.** It syncs each file and folder before it reports success, or the whole file system if there are over 200, or if it may not open one.

**Wrong turn.** At first it always synced the file system. In a pool on one machine, each fetch then wrote out every running job's state. Their hosts counted that as rewriting, and restarted the jobs to move them into memory: 233 of 521 jobs in one drill.

**Cost.** A sync for each file. A sync of the file system also waits for other programs' unwritten data: beside a busy writer, 200 of them took 8.7 s, against 2.3 s with none. A sync of each file would take minutes for 100,000 small ones.

**Test.** The last two of `tests/files/test_unpacking_beside_others.py`.

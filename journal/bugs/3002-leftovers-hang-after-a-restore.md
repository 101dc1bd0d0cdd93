# 3002: what outlived a restored command could hang

State: fixed.

**Found by** the test of `multiprocessing`'s fork server, in one run of the suite in sixteen. The server was still there 30 s after the command, and was killed. A leftover that had yet to print would have lost its output.

**Wrong guesses.** We blamed starved cores, then a thread left parked, and then two real bugs that the reading turned up, [3003](3003-a-decline-left-things-behind.md). A look at the stuck process settled it. It took about 200 short jobs to catch two.

**Cause.** After a restore, a thread of process 1 traces a caller for a moment, to lead it into the shim. Once the command has ended, its orphans are process 1's own children.
Linux tells a parent of such a child's stop even if another of its threads is the tracer, and despite `__WNOTHREAD`. So the main thread, collecting one orphan, took the news of another's stop. The tracer waited for ever, and every trapped call behind it.
That fits the first sighting of [2631](2631-a-composed-job-never-ended.md) as well as the cause that was forced then.

**Fix.** The main thread looks without taking, and collects only a child that has ended. If a stopped one is in the way, it looks at each in turn.

**Test.** `tests/snapshot/test_restored_leftovers.py` has 60 orphans. It failed three times in three before, and none in twenty since.

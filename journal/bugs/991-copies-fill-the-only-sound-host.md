# 991: beside a broken lab, the only sound host stands idle

State: fixed.

**Found by** the fault simulation: `python -m drills.chaos --seeds 2105548 --streams --upkeep --damage`. It has not been seen on a real pool.

**What happens.** A pool has one lab of 20 that fails every start, and one other host. Six jobs wait, and are tried again in the broken lab ever more seldom. The sound host runs none of them. Nothing is lost.

**Cause,** by the trace alone. That host holds three jobs' copies, which take the disk that a job needs. It is marked to be cleared, but each copy is its job's only one outside the broken lab, and a second lab matters more than a slot (rule 5).

**Why it stayed.** The pool has two labs, so no copy can move. Any start there must either delete the second copy of a saved checkpoint, or pass the disk that the owner lends. Each breaks a promise to save time, so the jobs wait.
Their reason now names the host and its disk, and not only the failed starts.

**Test.** In `tests/site/test_site_misfits.py`. The seed no longer meets the case.

**Attempt.** A copy that is in the way was deleted whenever two other hosts had it, in whatever lab. The same seed then broke rule 5 at 222 s, as that was the job's only copy in a second lab. It was not kept.

**Fix.** There was a third way. `disk` is a limit, and few jobs reach it. So a minute after copies were asked to leave, the job starts beside them, if they take under half of the `disk` that its checkpoint leaves.
If it grows into that part, its host stops it, and it then waits for all of its `disk`. Each failed start in the broken lab had also begun the wait afresh, so the host was cleared only after four minutes.

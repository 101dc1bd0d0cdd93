# 315: some rollbacks go unnoticed, and an override can make two pools

State: partly fixed. What is left cannot be.

**Found by** the manual's own list of what is not promised.

## A broker that resumes from a snapshot of its memory

**Cause.** Doubt was raised only by a start from disk, so it took jobs until a controller had dialled again, and gave out used ids.

**Fix** (`broker/echo.py`). Its connections die with the snapshot. So before each change a SQLite leader asks its controllers for a beat, and waits for a word from any. One that has to dial again shows its stamp first,
which halts the broker. If all stay silent for 2.4 s it goes on without, since a pool whose controller is down must still take jobs. One member of three that resumes is already caught by etcd.

**Rejected.** Watching for a jump of the clock: a guest's clocks may simply go on from the snapshot.

**Cost.** A round trip to the quickest controller for each change, shared by all that wait. When the last controller dies, changes wait up to 2.4 s.

**Test.** The first of `tests/server/test_two_histories.py`. It models the dead link, and takes no real snapshot.

## Every disk rolled back, or a snapshot resumed with no controller in reach

**No fix is possible.** Every byte that any node in reach can read is then what it would be after a power cut at the time of the snapshot, and a pool must go on after that. Only something outside can tell the two apart,
and that is done: a client's stamp halts the pool. A random skip of ids at every start would stop their reuse though not the loss, and would make every restart look like a restore. An expected failure in `tests/server/test_ledger_open_bugs.py` shows it.

## `recover --without` brokers that are only cut off

**No fix can keep both groups from taking jobs.** The two that are cut off see one broker and the controllers fail, which they must outlive. The one that is left sees what it would if the two had burnt, which is what the override is for.
It does wait for every controller, so it takes jobs only if they are all on its side.

**What was fixed.** The two groups gave out the same ids, and when they met the older generation's writes were dropped without a word. A cold start that gives up enough brokers to have missed a write now makes ids jump by a million or more.
Each broker's report has the last stamp of the generation that it led, and a leader of a later generation that lacks that write halts.

**Tests.** The second of `tests/server/test_two_histories.py`, and an expected failure in `tests/server/test_ledger_open_bugs.py`.

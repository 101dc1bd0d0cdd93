# 315: some rollbacks go unnoticed, and an override can make two pools

State: fixed as far as it can be. The rest is a [known issue](../../README.md#known-issues).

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
and that is done: a client's stamp halts the pool. A random skip of ids at every start would stop their reuse though not the loss, and would make every restart look like a restore.

## `recover --without` brokers that are only cut off

**No fix can keep both groups from taking jobs.** The two that are cut off see one broker and the controllers fail, which they must outlive. The one that is left sees what it would if the two had burnt, which is what the override is for.
It does wait for every controller, so it takes jobs only if they are all on its side.

**What was fixed.** The two groups gave out the same ids, and when they met the older generation's writes were dropped without a word. A cold start that gives up enough brokers to have missed a write now makes ids jump by a million or more.
Each broker's report has the last stamp of the generation that it led, and a leader of a later generation that lacks that write halts.

**Test.** The second of `tests/server/test_two_histories.py`.

## A second reading

| Attempt to refute | Outcome |
|---|---|
| Compare the wall clock with the last write's time | A long power cut shows the same gap. |
| A counter in a TPM, or at an outside service | It works, but is a disk that was not rolled back. A virtual TPM goes back with its machine. |
| Ids from the clock, or skipped when every server has restarted | That would end the reuse of ids, so this half is a choice and no impossibility. The jobs are lost all the same, and the client that was given an id halts the pool before it can use it. |
| Let only the side with most controllers take jobs | An override is needed most when a site has burnt, with its controllers. |
| Let both sides take jobs, and lose neither's | Built: [921](921-newest-disk-erased-on-its-return.md). The test above now goes on to find every job of both. |

`tests/server/test_what_no_pool_can_know.py` shows that a client's stamp halts a pool that went back whole, however far it has gone since.

## Ids after every server has restarted

**Fix.** If no controller kept running, the ledger notes that as it is believed, and the next submission skips a million ids or more. The note is no change of substance, so the ledger can still give way.

**Wrong turn,** found by independent testing of this fix. At first those ids went into the table `skipped`. Every later restore then took a broker to have been given up, and left lost jobs' checkpoints on their holders for good.

**Cost.** Ids jump after each power cut, and after `local down` and `up`.

**Tests.** The first three of `tests/broker_core/test_core_two_histories.py`.

**Left.** The jobs are still lost, which the expected failure in `tests/server/test_ledger_open_bugs.py` shows. A controller that ran on but was cut off vouches for too old a ledger.

**Built, run and dropped:** taking no job unless a controller has kept running. That passed the expected failure, but every power cut then needed an administrator, and five tests of that failed.

# 3010: a pause during a restore was blamed on the snapshot

State: fixed.

**Found by** the hunt for [2631](2631-a-composed-job-never-ended.md). A host was paused as by `local pause` whenever the engine had just started, and 19 of 2,561 tries ended in a failed restore. We feared that a paused dump had saved a bad snapshot.

**Cause.** The engine restores too, and takes a stop of the processes that it is building for a failure. The snapshot was sound, but the failure counted against it and the host, and enough of those hold a job.

**Fix.** If process 1 has been continued when a restore fails, the instance is lost, as after [any other pause](202-pause-changes-a-call.md) that does harm.

**Can a paused dump save a bad snapshot?** We found none. Pauses were aimed at the engine of a job of four processes, without a pool. Each snapshot was then restored in peace, and both copies of the job ran to their end.

| Paused | Tries | Right | Instance lost, and nothing saved | Restore failed |
|---|--:|--:|--:|--:|
| Dumps, at 626b0c61 | 227 | 94 | 133 | 0 |
| Dumps, at 7f4803ae | 224 | 102 | 122 | 0 |
| Restores, before the fix | 272 | 257 | 11 | 4 |
| Restores, after it | 761 | 698 | 62 | 0, but [one hung](3012-a-paused-restore-hangs.md) |

An earlier run of the last kind hung too, and its counts were lost. A dump is lost when the engine gives up while it holds the job, or when the job handles SIGCONT.

**Test.** `tests/snapshot/test_letting_go.py`.

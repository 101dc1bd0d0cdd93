# 3010: a pause during a restore was blamed on the snapshot

State: fixed.

**Found by** the hunt for [2631](2631-a-composed-job-never-ended.md). A host was paused as by `local pause` whenever the engine had just started, and 19 of 2,561 tries ended in a failed restore. We feared that a paused dump had saved a bad snapshot.

**Cause.** The engine restores too, and takes a stop of the processes that it is building for a failure. The snapshot was sound, but the failure counted against it and the host, and enough of those hold a job.

**Fix.** If process 1 has been continued when a restore fails, the instance is lost, as after [any other pause](202-pause-changes-a-call.md) that does harm.

**Test.** `tests/snapshot/test_letting_go.py`.

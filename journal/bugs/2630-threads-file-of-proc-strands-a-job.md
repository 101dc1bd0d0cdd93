# 2630: a snapshot with a thread's file of /proc open restored nowhere

State: fixed. No release had it.

**Found by** [drills.unchanged](../unchanged-programs.md). In one of three runs, Dask was held with a snapshot that no host could restore.

**Cause.** CRIU opens a process's files before it makes its threads, so `/proc/TID` and `/proc/PID/task/TID` are not yet there. The guard declined only files of threads that had *ended*.
Dask's path was the one that the shim opens for a moment to read a thread's CPU clock. But any program that watches its own threads could have met it.

**Its kind.** Of twelve paths in `/proc`, all six that name a second thread failed. So did a file of the engine's own process, which `ps` or `psutil` can open just before the freeze.

**Fix.** In 0.5.0 each declined the snapshot, so a job that kept such a file open was never saved. A restore now makes those threads early, as for 5110. A file of an ended thread, or of the engine, still declines it.

**Test.** `tests/snapshot/test_proc_files.py`.

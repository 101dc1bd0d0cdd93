# 4102: A restore had no deadline, and was shown as running

State: partly fixed. A mapping of 70 TiB is declined, as an expected failure shows.

**Found by** independent testing of snapshots: a group whose leader had left it hung a restore for 12 minutes, and a mapping of 50 TiB hung another. Nothing watched a sandbox before its start.

**Fix.** `snapshot/progress.py` ends a restore that gains no tasks, memory or bytes. It counts idle and CPU time apart, so that a starved host is not taken for a stuck restore.
After 2 s the job is shown as `restoring`, which costs two writes to the ledger. The leader now founds its group and then leaves it, so that job is restored. The vast mapping hung because it covered the shim's place (4114), and is now restored, with the shim in a second place. One of 70 TiB was not, as a restore fills it elsewhere and then moves it, and the 128 TiB of a process cannot hold it twice.

**Tests.** `test_restore_progress.py`, `test_rehearsals.py`, `test_failing_restores.py`, `test_once_unrestorable.py`.

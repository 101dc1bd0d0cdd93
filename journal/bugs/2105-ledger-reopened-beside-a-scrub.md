# 2105: a broker could reopen its ledger while a scrub still read it

State: fixed. No loss was shown.

**Cause.** SQLite's locks belong to the process, and closing any descriptor of a file drops them. `renew_index` and `mend` open the files directly, and assumed that no connection was open.
But a scrub's thread outlives its cancelled task, and a mirror's scrub runs beside its reopening anyway. The new connection then used a deleted `-shm` file, and held no lock.

**Fix.** One lock in the process keeps every reader apart from all work on the files themselves (`ledger/sqlite.py exclusively`).

**Rejected.** Joining the scrub's thread on cancellation. That mends the lone broker, and not the mirror, where nothing is cancelled.

**Cost.** A reopening waits for the read that is under way. Commits do not take the lock.

**Test.** `test_a_ledger_that_is_reopened_beside_a_scrub_keeps_its_index_and_its_locks` in `tests/server/test_ledger_disks.py`.

# 5111: A snapshot in which several processes map one `O_TMPFILE` restored only by luck

State: fixed.

**Found by** the generator of random states, in 5 of 500 seeds. In one the rehearsal passed and the restore failed. Python's `TemporaryFile`, mapped before a fork, is such a file.

**Cause.** Each process put its own path, for a moment, into a record that they all share.

**Fix.** Each works on a copy.

**Tests.** `tests/snapshot/test_random_states.py`.

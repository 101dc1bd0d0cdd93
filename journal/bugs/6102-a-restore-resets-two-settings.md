# 6102: A restore reset `coredump_filter` and a memfd's time

State: fixed.

**Found by** comparing Java and random states at a restore.

**Cause.** The engine saves neither.

**Fix.** Process 1 puts them back.

**Test.** `tests/snapshot/test_descriptions.py`.

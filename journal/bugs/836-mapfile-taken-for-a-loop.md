# 836: `mapfile < <(program)` passed for a loop that passes lines on

State: fixed.

**Found by** independent testing of clients and ordinary jobs. The job counted 35 of 60 lines after a restore.

**Cause.** A shell that reads a byte at a time was trusted once it had written anything, at any time of its life.

**Fix.** It must have written since the program that it started first offered.

**Cost.** The first safe point of `while read ...; done < <(program)` may be declined.

**Test.** The way "in mapfile" in `tests/runtime/test_ended_writers.py`.

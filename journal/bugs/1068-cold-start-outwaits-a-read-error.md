# 1068: a read error that had passed still stopped a cold start

State: fixed.

**Found by** independent testing of the fix of 1060. Only the find's title was kept, so this is the bug that reading led to and a test on real brokers showed. With `salvaged` unreadable on two of three as they
started, the pool went on advising `recover --without` them after both could be read.

**Cause.** A resting broker read its disk once.

**Fix.** One that has called its disk empty reads it again when `salvaged` can be read, as it would after a restart. Resting anew at every step was weighed: no two surveys would then agree while a disk stays damaged.

**Cost.** A damaged `salvaged` is read at each step of a cold start.

**Test.** The last of `tests/server/test_unreadable_salvage.py`.

# 977: one slow step of a rank ended the care for messages in flight

State: fixed.

**Found by** independent testing of the fix of [810](810-mpi-messages-in-flight.md). About 100 of 800 frames were missing, in 3 runs of 5.

**Cause.** A rank that was sent on and was not back within ten mean steps was taken to need a held rank, and from then on ranks were saved at any offers.

**Fix.** That takes three such misses in a row, and the wait is at least twice the rank's longest step. Until then the safe point is declined.

**Cost.** Ranks that count differently lose their first safe point, and three waits instead of one.

**Test.** The last of `tests/runtime/test_ranks.py`.

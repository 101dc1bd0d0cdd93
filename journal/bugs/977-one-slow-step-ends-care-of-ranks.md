# 977: one slow step of a rank ended the care for messages in flight

State: fixed.

**Found by** independent testing of the fix of [810](810-mpi-messages-in-flight.md). About 100 of 800 frames were missing, in 3 runs of 5.

**Cause.** A rank that was sent on and was not back within ten mean steps was taken to need a held rank, and from then on ranks were saved at any offers.

**Fix.** That conclusion now needs a fact, twice in a row: the rank was back within three steps of the others' being let go. Until then the safe point is declined.

**Wrong turn,** found by independent testing of this fix. Waiting for twice a rank's longest step doubled each time, as that step included the host's own last hold. Ranks that count differently stalled for 25, 51 and 105 s.

**Cost.** Ranks that count differently lose their first safe point, and two waits instead of one.

**Test.** `test_one_slow_step_while_a_rank_catches_up_does_not_end_the_care` in `tests/runtime/test_ranks.py`.

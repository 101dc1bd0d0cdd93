# 747: saves that followed each other without a gap kept a job from moving

State: fixed.

**Found by** the fault simulation with `--crowd`, seed 2881: a job stayed in a closing lab, with a slot booked for it elsewhere.

**Cause.** A move began only at a moment with no capture in hand. On a slow link the next capture was always waiting when the last was saved.

**Fix.** The move's time is noted whatever is in hand, and once a later capture is saved, no other is taken.

**Test.** That seed, in `tests/chaos/test_seeded_faults.py`.

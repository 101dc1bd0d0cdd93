# 748: a full holder that was also the job's neighbour ended its saving

State: fixed.

**Found by** the fault simulation with `--crowd`, seed 2609: a job went unsaved for 600 s.

**Cause.** The capture went to the neighbour's memory as a draft. As a holder it was told to write it, had no disk, and dropped it. No transfer had failed, so it was sent again, several times a second.

**Fix.** A capture that is to be saved goes to such a host as to any holder. A full disk refuses it, and another holder is chosen.

**Test.** That seed, in `tests/chaos/test_seeded_faults.py`.

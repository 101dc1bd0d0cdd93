# 6406: a slow save turned to a full holder again and again

State: fixed.

**Found by** seed 98000124 of the fault simulation, with `--networks --snapshots --streams --crowd --ill-timed`. A job went ten minutes without a save.

**Cause.** Every 15 s, when the back-off from a full host ended, the copy that was under way was given up for that host, which refused it again.

**Fix.** No holder is swapped in mid-save for a host that has been full since the last save. One of the three such swaps already had that rule.

**Test.** That seed, in `tests/chaos/test_ill_timed_faults.py`.

**Cost.** None known.

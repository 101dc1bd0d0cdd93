# 603: the fault simulation missed stalls and stolen slots

State: fixed.

**Found by** a review of the checks. It passed 10,000 seeds with 401 to 418 present.

**Cause.** It checked rule 13 only within a campus, allowed a save 600 s, and turned most checks off in one seed of ten. Its pools were seldom full.

**Fix.** `duties.py` reads from the machines what could be started, restored, moved, repaired or saved, and fails a seed that leaves any of it for 130 s once the
faults have stopped. It runs in every mode, and in the seeds with an old ledger. Rule 13 is checked across campuses. `--crowd` is a new mix, so that the old seeds keep
their workloads: arrays of 8, jobs that need a label or a whole host, states that grow, cuts between pairs, and a drain and closing labs after the faults.
It found [740](740-save-sticks-to-a-far-holder.md), [741](741-unsaved-move-keeps-a-slot.md), [742](742-one-refusal-ends-gathering.md),
and 745 to 748.

**Wrong turns.** The first demands were too high in four ways. A disk may be promised to a copy that is on its way. A save that must cross a full uplink may wait. So may one whose only near holder is in a closing lab.
And a host may be kept for a larger job, or for a move whose save is slow. They were also too low: a dead runner that the record still named counted as running, which hid most restores.

**Limits.** On the code from before 410, 422 and 805 were fixed, only 1 of 200 crowded seeds failed. Its queues end, so it cannot see a job that is overtaken for ever, and it
demands no start on a host whose disk is full. Scripted tests cover those. A save is demanded within 130 s only of jobs with `checkpoint_every`; the others still have 600 s. Jobs that have failed somewhere since their last save are not demanded a start.
After an old ledger the checks of safety stay off, as no promise outlasts that.

**Test.** `tests/chaos/test_stalls_are_caught.py` removes the wait for restores, and moves, saves and starts in turn, and sees each caught.

# 5404: a new job that resumed a snapshot overtook another campus's restore

State: fixed.

**Found by** seed 94000173 of the fault simulation, with `--networks --snapshots --streams`, against rule 13.

**Cause.** Such a job leaves a freed slot to other campuses for 2.5 s. But the slot was kept for it meanwhile, as for a restore, so they never saw it.

**Fix.** It is kept as for any new job, which leaves it open to their restores.

**Test.** `test_a_slot_that_is_kept_for_a_resumed_job_is_shown_to_other_campuses`.

**Cost.** None known.

# 4103: The engine ignored a refusal at a restore's last stage

State: fixed.

**Found by** the trial of rehearsals, in a build that was made to refuse. CRIU only logs a failure at `pre-resume`, and lets the job go.

**Fix.** `edits/refused_restores.toml` has it kill the job, at no cost. **Test.** `test_a_restore_that_is_refused_at_the_very_end_runs_none_of_the_job`.

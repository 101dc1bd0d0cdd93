# 4604: `convert` changed jobs in silence

State: fixed. Found by independent testing of connectors.

**Seen.** `step = 0.01` became 0 and 1, and `SLURM_ARRAY_TASK_COUNT` was missing.

**Cause.** HTCondor's counters were put over the file's own macros of those names. Slurm's variables were set only if the script's text named them, though its programs read them too.

**Fix.** A file's own macro comes first. Every known variable of Slurm is set, except `SLURM_NTASKS`, from which MPI concludes that `srun` has started it. It costs nothing.

**Tests.** `tests/client/test_convert.py`.

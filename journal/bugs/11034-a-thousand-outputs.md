# 11034: a Snakemake rule with over 1,000 outputs was refused

State: fixed. Found by independent testing of the commands and connectors.

**Seen.** The error spoke of results. `runtime=0` was refused too.

**Cause.** Each output was a pattern of the job's `results`.

**Fix.** Such a job names no results, and so keeps all that it makes. Only its outputs are fetched. A `runtime` of 0 is no limit.

**Cost.** Its scratch files are uploaded too, and count towards the quota until it is removed.

**Test.** `test_an_update_that_moves_no_time_comes_back_and_so_do_many_outputs`.

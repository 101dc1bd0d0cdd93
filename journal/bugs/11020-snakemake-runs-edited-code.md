# 11020: Snakemake's jobs ran code that was edited during the run

State: fixed. Found by independent testing of connectors.

**Seen.** Later jobs ran the new `run:` body or script, while Snakemake recorded the old as their provenance.

**Cause.** The sources were sent as they lay on the disk when each job was submitted.

**Fix.** The run keeps its Snakefiles, scripts and own modules as they were at its start, and a job writes those over any that differ. A file that a rule declares as an input is left as it is.

**Cost.** Each job carries its code twice. A module that is edited between its import and the first job is still sent as edited.

**Test.** `test_code_that_is_edited_during_a_run_stays_as_it_was_read`.

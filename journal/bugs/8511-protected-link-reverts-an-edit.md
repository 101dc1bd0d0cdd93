# 8511: a `protected()` link to an input undid an edit at home

State: fixed. Found by independent testing of connectors.

**Seen.** A line that was added to the input while the job ran was gone.

**Cause.** `chmod` went through the link, so the job's copy passed for its work.

**Fix.** An input whose content the job left alone only gets its mode. Any other change to an input fails the rule if home's has changed too.

**Cost.** One more walk of each job's inputs.

**Test.** `test_edits_made_while_jobs_run_are_kept`.

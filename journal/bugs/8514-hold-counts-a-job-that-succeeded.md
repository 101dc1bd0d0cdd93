# 8514: `Client.hold` counted a job that had succeeded

State: fixed. Found by independent testing of the core.

**Seen.** It returned 1 for a job that was finishing, and then succeeded.

**Cause.** 4319's fix was only in the command.

**Fix.** Both use `saves.count_held`.

**Test.** `test_a_job_that_ends_while_it_is_saved_is_not_counted_as_held`.

# 7504: a job was held as ended just after its first save

State: fixed.

**Found by** independent testing of restores and merges. Both servers lost power within 2 s of a job's first save, and the ledger was salvaged.

**Cause.** The restarted controller's list lacked the job, and counted against a save that was later than the list.

**Fix.** It counts only against saves up to its own time.

**Test.** `test_a_list_ends_no_job_that_was_saved_after_it`.

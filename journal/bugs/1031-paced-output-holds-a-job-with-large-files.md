# 1031: paced output still had a job held, if its files took most of its disk

State: fixed.

**Found by** independent testing of the fix of [942](942-output-passes-a-labs-budget.md). A job with 140 MB of files in a `disk` of 200 MB printed faster than its lab's budget.

**Cause.** Output went unpaced once it took three eighths of the `disk`. This job had less than that left.

**Fix.** It is now three eighths of what the job's files leave.

**Cost.** Such a job passes its lab's budget sooner, which is what is left of 942.

**Test.** `test_output_goes_at_once_sooner_if_files_take_most_of_the_disk` in `tests/host/test_upload_rates.py`.

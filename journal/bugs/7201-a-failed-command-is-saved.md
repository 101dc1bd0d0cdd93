# 7201: a command that had just failed was saved, so its retries failed at once

State: fixed.

**Found by** `test_a_retry_goes_on_from_the_saved_snapshot_and_commits_nothing_of_the_failure`, once, on a loaded machine. The last checkpoint had 89 kB, and the one before it 8 MB.

**Cause.** The agent drops a snapshot once it knows that the command has failed, and learns that from the reaper. A dump could freeze the reaper before it had noticed, and saved the command as a zombie.

**Fix.** While the job is held, process 1 looks at the command itself, and reports a zombie's code.

**Test.** `tests/snapshot/test_failed_commands.py`, whose job stops the reaper.

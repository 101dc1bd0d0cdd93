# 8200: a job of files with over an hour of start-up failed as one that always leaves

State: fixed. Found by a review of the fix of [204](204-exit-0-in-answer-to-due.md), and shown in the host's core. No real job was run for that long.

**Cause.** A job that is saved in its last step goes back, and is not asked for twice its start-up. That time was capped at an hour. So a slower job was asked at its first look again, ended again, and failed.
Its time limit likewise got at most an hour for the start that it had to repeat.

**Fix.** Neither cap is now less than twice the start-up.
The host watched for a first look for only ten minutes, and took any later job's answer for its first. Without the cap, one that does always leave would then never fail. So the host now also reads the stamp just before it asks.

**Cost.** Such a job is not saved for twice its start-up after each later start.

**Test.** `tests/host/test_slow_starts.py`.

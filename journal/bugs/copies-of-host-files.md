# Copies of the host's files lose their modes and their paths

State: fixed.

**Found by** reading, in independent testing of snapshots. Two tests then showed it.

**Cause.** Equal files were linked to one copy, so a program could lose its right to be executed. And a host that had the original made no copy, though the job might have learnt the copy's path.

**Fix.** There is a copy for each content and mode, and what was a copy stays one.

**Test.** `tests/snapshot/test_host_files.py`.

**Cost.** Such files are written at each later restore.

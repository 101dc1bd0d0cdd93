# 956: a backup that had once filled its disk could never be taken again

State: fixed.

**Found by** independent testing of the operator's tools.

**Cause.** Files that a backup does not need were deleted only after a run had succeeded. A run that filled the disk left its files, so the next had no room even after the large jobs were removed.

**Fix.** A run that fails on its own disk deletes all that the last finished backup does not need, including later output of the jobs that it has. Output with a hole is left alone.
After any other failure the files stay, so that the next run need not copy them again.

**Weighed.** Clearing up at the start of every run would make a large first backup start over after each interruption.

**Wrong turn.** The first fix missed small segments, which are appended to a job's pack. Trimming a pack wrote a second copy of what is kept, which a full disk refuses, and the test's disk was not really full.
Independent testing of the fix found it. With no room for that copy, the pack is now cut after the last record that is kept.

What a killed run left still cost one more failure. A run now tries again at once if clearing up has left more room than it began with.

**Tests.** The two about a full disk in `tests/server/test_backup_losses.py`.

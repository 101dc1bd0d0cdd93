# 2556: a log that 0.4.0 saved was refilled under its new `tee`

State: fixed. No release had it.

**Found by** a test that failed once under load. A log that should have been replaced had its old lines before its new ones.

**Cause.** The migration's `tee` emptied the file, and only then started the real one. A look by the host in between found it empty and closed, and refilled it.

**Fix.** The script keeps the file open from before it empties it.

**Test.** The last of `tests/snapshot/test_checkpoints_of_0_4.py` widens that gap.

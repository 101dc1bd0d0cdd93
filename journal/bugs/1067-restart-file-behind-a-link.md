# 1067: half a set was saved when a glob of `restart_files` passed through a link

State: fixed by snapshots, when [the guesses were deleted](../deleting-the-guesses.md). Its case is in `tests/snapshot/test_ordinary_scripts.py`. The rest of this entry is from before that.

**Found by** independent testing of the fix of 1065, as its twin. Its script was lost, so the bug was shown again by a test. With `out/b` a link to `runs/b`, `out/*/state` was saved between `out/a/state` and `out/b/state`.

**Cause.** Globs are matched against real paths, so the host never heard of `runs/b/state`.

**Fix.** A capture is declined if a glob reaches a file through a link and none matches its real path. That is checked at the capture, and again when the quiet time ends, as a first set's other file may be new.

**Weighed.** Declining for the link alone would stop jobs that have a `latest` link and write nothing behind it. Watching both names needs process 1 to follow every link that the job makes, which was not built.

**Cost.** Two more walks of the job's folder for each save, if a glob has a folder in it. A job whose glob reaches a file that never changes through a link is not saved either, until that file is named or the glob narrowed.

**Tests.** The last three of `tests/runtime/test_restart_files.py`, of which the last is the expected failure.

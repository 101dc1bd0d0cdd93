# 997: a move from or to a host of 0.3.0 empties the log of `| tee log` or `>log`

State: closed when [the guesses were deleted](../deleting-the-guesses.md). A move under snapshots empties no log, and hosts of 0.3.0 are no longer served. Its case is in `tests/snapshot/test_ordinary_scripts.py`. The rest of this entry is from before that.

**Found by** independent testing of upgrades. A job that was drained from a host of 0.3.0 to an upgraded one succeeded with 257 of its log's 300 lines. So did one that was drained the other way. From f0639de, `tee` is right in both directions.

**Cause.** 0.3.0 empties such a log at every restore, and the upgrade's drain is a restore. A newer host protects only the logs that the checkpoint lists, and a checkpoint of 0.3.0 has no list. A host of 0.3.0 ignores the list.

**Why it is not fixed.** Whether a `tee` was cut short is known only to the host that saved the job. Three designs were built and dropped. Each ran against the bug's test or its like, cases of `test_a_file_has_what_the_job_meant_*`, and jobs made to break it.

| Built | What it mended | How it failed |
|---|---|---|
| With no list, continue the first `tee` of each existing file | The bug's test passed. It does nothing for `>log`. | `echo info \| tee info` doubled its file, and an existing case kept a stale line. |
| With no list, copy every text file, and put what is emptied unread in `.tidepool-earlier-lines` | The lines of `tee` and `>` were kept there. The log itself still lacked them. | A new checkpoint with no logs has no list either. A sound job that writes `>progress` gained that file among its results, and so did an existing case. |
| The same, with an empty list in every new checkpoint to tell them apart | Both of those jobs were right again. | Restored by the code of 0.3.0, a job with no log at all printed `./.tidepool-tee` from `find . -type f`. The acceptance test of what a resumed job sees failed on that name too, as did two tests of ranks' restart files. |

A mark outside the job's folder, in the checkpoint's own record, would avoid the last failure. That changes what is stored and sent, and was not built.
Nor was keeping listed checkpoints off hosts of 0.3.0: while the first lab is upgraded, its drain would have nowhere to send such jobs.

The changelog's upgrade steps say to let such jobs finish first.

**Test.** An expected failure in `tests/runtime/test_logs_of_older_hosts.py`.

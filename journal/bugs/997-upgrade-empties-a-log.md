# 997: a move from or to a host of 0.3.0 empties the log of `| tee log` or `>log`

State: open.

**Found by** independent testing of upgrades. A job that was drained from a host of 0.3.0 to an upgraded one succeeded with 257 of its log's 300 lines. So did one that was drained the other way. From f0639de, `tee` is right in both directions.

**Cause.** 0.3.0 empties such a log at every restore, and the upgrade's drain is a restore. A newer host protects only the logs that the checkpoint lists, and a checkpoint of 0.3.0 has no list. A host of 0.3.0 ignores the list.

**Why it is not fixed.** Whether a `tee` was cut short is known only to the host that saved the job. Two designs were worked through, and neither was built.

- Continue the first `tee` of each existing file, if 0.3.0 made the checkpoint. That doubles the file of `describe | tee info`, which runs whole at each start and is right under 0.3.0. It would trade a job that was already wrong for one that was right. It does nothing for `>log`, which the shell empties.
- Keep listed checkpoints off hosts of 0.3.0. While the first lab is upgraded, its drain would then have nowhere to send such jobs, and never end.

The changelog's upgrade steps say to let such jobs finish first.

**Test.** An expected failure in `tests/runtime/test_logs_of_older_hosts.py`.

# 2555: a log that 0.4.0 saved is read before it is refilled

State: open in part. It touches only a job that goes on from a checkpoint of 0.4.0.

**Found by** independent testing, on a real pool that was upgraded under nine scripts. Eight were right. The other ran `first >one.log; n=$(wc -l <one.log); second`, and had been saved during `second`.
It succeeded with `n` as 0, not 5. After restores by 0.4.0 itself, it did the same.

**Cause.** The command starts again, and the finished stage prints nothing. The host [refills](../deleting-the-guesses.md#checkpoints-of-040) the log at its next look, which is after the script has read it.

**Guard.** A log whose access time shows that it was read while empty is not refilled. The job then fails, with the lines in `.tidepool-earlier-lines`. A `stat` leaves no such trace, nor does a read under `noatime`, or of a log that the job then writes or removes.
A log that is removed and made again empty looks as if it had been read, and fails its job needlessly.

**Weighed.** Holding every reader of the file until it is refilled would bring back the watching of opens that was deleted, for jobs that end within days of an upgrade.

**Test.** An expected failure in `tests/snapshot/test_checkpoints_of_0_4.py`. It reads while the log is still open, so that no look can come first.

# 2555: a log that 0.4.0 saved is read before it is refilled

State: fixed in 0.6.0, as the last section says. It touches only a job that goes on from a checkpoint of 0.4.0.

**Found by** independent testing, on a real pool that was upgraded under nine scripts. Eight were right. The other ran `first >one.log; n=$(wc -l <one.log); second`, and had been saved during `second`.
It succeeded with `n` as 0, not 5. After restores by 0.4.0 itself, it did the same.

**Cause.** The command starts again, and the finished stage prints nothing. The host [refills](../deleting-the-guesses.md#checkpoints-of-040) the log at its next look, which is after the script has read it.

**Guard.** A log whose access time shows that it was read while empty is not refilled. The job then fails, with the lines in `.tidepool-earlier-lines`. A `stat` leaves no such trace, nor does a read under `noatime`. Since 0.5.0 the host remembers such a read, so it counts too if the job later writes or removes the log. A restore forgets it.
A log that was removed and made again looked as if it had been read, and failed its job needlessly. Its time of birth now tells the two apart, unless it is read within that same tick.

**Weighed.** Holding every reader of the file until it is refilled would bring back the watching of opens that was deleted, for jobs that end within days of an upgrade.

| Also weighed | Why not |
|---|---|
| Hand the stage a hidden file, and leave the old lines in place until it writes | The race only moves: a `stat` just after a write would see the old size. |
| Open it without truncating | A shorter log would keep the old one's tail. |
| Catch `stat` in the shim | The shim is not in use before a job's first restore. |
| Fail every job whose log needs refilling | It would fail scripts that follow the manual of 0.4.0. |

**Why 0.5.0 closed it.** The script empties its own log and then looks at it. Started again in its folder outside any pool, it finds the same 0. The manual of 0.4.0 gave the lines back only if the next start "neither writes nor reads it",
and that release gave the same answer. No line is destroyed. Snapshots cannot help, since the memory of such a job was never saved. The changelog tells users to let these jobs end first.

**Test.** `tests/snapshot/test_checkpoints_of_0_4.py` has an expected failure for `stat`.

**Failed attempt.** A thread refilled the log as soon as inotify told of its closing. On a busy machine, `true >log; [ -s log ]` still found it empty in 259 runs of 300, and `stat` in 36. No way to hold a `stat` is open to an ordinary user's agent.

## The fix

Every refill races with the script, so nothing is refilled any more. The small `tee` stays, as it races with nothing: without it the stored pool of 0.4.0 failed its jobs. The listed logs are copied once, before the command starts. At the end each must still begin with its copy.
Otherwise the job fails, with its results, and the lines are in `.tidepool-earlier-lines`. A log of a kind that 0.4.0 itself let each start replace fails nothing.
So a script that has looked at an emptied log cannot succeed, whether it then removes the log, adds to it or leaves it. The copies have the format of 0.5, so a snapshot that holds some still ends rightly.

The price is that a finished stage's `>log` now fails aloud, where 0.5 mended it. Refusing all such checkpoints was tried first, and dropped: stored data must open.

That price is an expected failure, the last of `tests/snapshot/test_checkpoints_of_0_4.py`.

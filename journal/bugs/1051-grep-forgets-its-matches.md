# 1051: after a restore, `grep` has forgotten that it had matched

State: ended in 0.6.0, when [jobs' safe points were deleted](../deleting-safe-points.md). Before that: open for jobs of files. Fixed for others by snapshots, when [the guesses were deleted](../deleting-the-guesses.md). Its case is in `tests/snapshot/test_ordinary_scripts.py`. What comes before "Jobs of files today" is from before that.

**Found by** independent testing of ordinary jobs. `prog | grep --line-buffered WARNING` failed after a restore that followed its last match, and under `if` it took the wrong branch.

**Cause.** Its output is all passed on, but its exit code depends on its memory.

| Way | Why not |
|---|---|
| Decline once it has matched | The manual has such jobs saved, and most match all the time and are right. |
| Note the match, and have a `grep` of our own turn the next exit with 1 into 0 | Nothing says which `grep` is the same one. In a loop over cases it would give one case's warning to another, where that case is now right. |
| Do so only if it was the first of its start | That needs our `grep` before every call of every job. A script that skips its case as done, after a restore at the last safe point, would still give the match to the next. |

**Built and run.** At a save, the host listed each running `grep` that had written anything, by a hash of its arguments. A `grep` of our own, ahead of the real one, turned exit 1 into 0 for the first call with those arguments after the restore.
The bug's test passed, and so did the two other tests that name `grep`. Then this was saved in case 2, the only one that prints a warning:

    for n in 1 2; do if prog $n | grep --line-buffered WARN; then touch bad.$n; fi; done

It succeeded with `bad.1` and `bad.2`. Without the change it has only `bad.2`, which is right. This does not show that no fix is possible.

**Test.** An expected failure in `tests/runtime/test_output_in_transit.py`.

## Jobs of files today

A check of the bugs that snapshots had closed found it still there. A restored job took the branch for no match, and succeeded. The expected failure is in `tests/runtime/test_work_in_transit.py`.

**Failed attempt.** An offer was declined once `grep` had written anything. The test passed, but both jobs behind `grep` in the test of [6305](6305-never-saved-behind-a-filter.md) were never saved. It was not kept.

# 1051: after a restore, `grep` has forgotten that it had matched

State: open. Ways to fix it were worked through, and none was built.

**Found by** independent testing of ordinary jobs. `prog | grep --line-buffered WARNING` failed after a restore that followed its last match, and under `if` it took the wrong branch.

**Cause.** Its output is all passed on, but its exit code depends on its memory.

| Way | Why not |
|---|---|
| Decline once it has matched | The manual has such jobs saved, and most match all the time and are right. |
| Note the match, and have a `grep` of our own turn the next exit with 1 into 0 | Nothing says which `grep` is the same one. In a loop over cases it would give one case's warning to another, where that case is now right. |
| Do so only if it was the first of its start | That needs our `grep` before every call of every job. A script that skips its case as done, after a restore at the last safe point, would still give the match to the next. |

**Test.** An expected failure in `tests/runtime/test_output_in_transit.py`.

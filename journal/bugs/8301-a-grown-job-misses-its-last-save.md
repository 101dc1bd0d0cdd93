# 8301: a job that has just grown misses its last save before a closing

State: open.

**Found by** tracing one failure of a script of [4406](4406-planned-stops-lose-work.md) on a busy machine. No log of that run was at hand, so this is its likely cause only.

| The pool's cores | Before a closing | At an agent's stop |
|---|---|---|
| One, with up to six busy loops; or all 32, at a load of over 100 | Saved, 4 of 4 | Saved, 3 of 3 |
| One, with twelve loops and the other pool | Not saved, 1 of 1 | Saved, 1 of 1 |
| All, but the job takes its memory after 23 s in place of 12 | Not saved, 1 of 1 | |

**Cause.** The last save is timed by the size of the one before, with 30 s to spare. Load can slow the job so that it grows only after that one.
In the last row a delta of 1 kB was followed by one of 52 MB, which began 30 s before the closing and needed over 40. In the middle row 4 MB was followed by 13, whose capture alone took 18 s.

## Attempt

Built, run and dropped: timing it by the job's `memory`. The last save then came so early that three tests failed, one with 583 s at risk where 100 are allowed.
The expected failure still failed, as the small save now passed for the last. Hosts do not report a job's size between captures, and that was not built.

**Test.** The expected failure is in `tests/site/test_site_open_bugs.py`. It passes if the save is made to begin 70 s before the closing.

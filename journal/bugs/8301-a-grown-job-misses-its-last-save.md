# 8301: a job that has just grown misses its last save before a closing

State: fixed.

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

## The fix

Two more saves come 60 and 30 s before the last. They show the job's new size, and if the last is late, little is lost.

Given to every job, they did harm in a crowd, where they queued ahead of other jobs' last saves. So a job gets them only if its own estimate of the queue is under 30 s.
Simulated on `small-target`, with no churn and the power cut on time. Cells are hours of work that were unsaved then, by seed.

| | Two labs close, with 32 to 39 jobs that cannot leave | All 465 jobs' hosts restart |
|---|---|---|
| One last save | 10.8; 9.1; 6.1 | 120; 115 |
| Three for every job | **13.8; 14.0; 7.7** | **142; 137** |
| Three if the whole save takes under 30 s | 10.9; 9.1 | 121 |
| Three if the queue takes under 30 s, as built | 10.8 | 117 |

The third row was dropped, because a lone job with a save of 40 s then missed its closing behind its own draft.

A job that grew from 20 s of its link to 120 still missed. So hosts now report what a job has gained since its latest capture, and the last save is timed by that too. It counts as if it did not pack.
That did not make the expected failure pass: its draft had shown the new size, but took so long to arrive that the next capture was too late. So a job that is late first saves a draft that a holder has.

**If the power is cut,** a crowd loses much in any of these ways, where an orderly shutdown now [waits for it](../reboots.md): the worst 5% of its jobs had over 85 minutes unsaved in most runs.

**No test.** The crowd's loss is a figure from long simulations.

# 810: messages between MPI ranks were lost at a restore

State: fixed by snapshots, when [the guesses were deleted](../deleting-the-guesses.md). Its case is in `tests/snapshot/test_ordinary_scripts.py`. The rest of this entry is from before that.

**Found by** independent testing of MPI. Each rank saved its own state and offered, and the job succeeded with 386 of 400 frames.

**Cause.** A safe point needed each worker to be at some offer. A sender at its 183rd and a receiver at its 101st passed, with 82 messages between them that the host cannot see.

**Fix** (`safe_points/ranks.py`). Among the ranks of a launcher, one that has made fewer offers than the foremost is sent on until it has made as many. A step's messages have then all been received.
`tidepool check` of such a pair under Open MPI printed `102 183` before, and now matches under Open MPI and MPICH.

| Weighed, on paper | Why not |
|---|---|
| Requiring equal counts always | A master that offers after each result, or a rank with one extra offer, would never be saved. Such a laggard needs the held rank, so it never comes back. That shows it, and the start then goes by the old rule. |
| Doing this for all workers | Independent processes of different speeds would be slowed to the slowest, and the manual promises that they need not keep in step. |
| Watching the ranks' shared memory for traffic | Reading it allocates it, and messages also go by TCP or by direct copy. |

**Wrong turn.** Under load the counts drifted by one. Two ranks can open `TIDEPOOL_SAFE_POINT` together, and the one that had yet to get a CPU was never seen. The host now lets each runnable thread run before it counts.

**Cost.** The foremost rank waits while the others catch up, for at most 5 minutes: 2 s at each save in that check. Ranks that count differently lose ten steps' time, once in each start.
No offer under a launcher takes a short cut, so each takes a millisecond or two.

**Open.** Workers that are not ranks, ranks that do not offer equally often or are over 5 minutes apart, and a message that is received a step after it was sent.

**Tests.** `tests/runtime/test_ranks.py`, with an expected failure for workers that are not ranks.

## Jobs of files today

Open. An offer is taken though a message waits between two of the job's processes. The expected failure is in `tests/runtime/test_unsound_safe_points.py`. Declining it was not built: a job that is fed by `cat input |` always has bytes waiting, and would never be saved.

# 810: messages between MPI ranks were lost at a restore

State: ended in 0.6.0, when [jobs' safe points were deleted](../deleting-safe-points.md). Before that: partly fixed for jobs of files. Fixed for others by snapshots, when [the guesses were deleted](../deleting-the-guesses.md). Its case is in `tests/snapshot/test_ordinary_scripts.py`. What comes before "Jobs of files today" is from before that.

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

**Fix.** An offer is declined while bytes wait in a pipe or Unix socket from processes that are at an offer to another that is. Each of those keeps a state, so nobody would send them again.
A channel that any other process can write to is let pass, or a job that is fed by `cat input |`, or by an executor's queue, would never be saved.

**Cost.** A job whose sender always runs ahead of its receiver is not saved, and `status` says why.

**Open.** MPI's messages, which go through shared memory or TCP. A channel that a parent holds too. A receiver that has not been seen to offer: on a real pool, such a pair lost 1 of 200 messages from its first checkpoint.

**Tests.** `test_two_processes_that_each_offer_are_saved_only_with_no_message_between_them` in `tests/runtime/test_work_in_transit.py`, and the next. The expected failure is in `tests/runtime/test_unsound_safe_points.py`.

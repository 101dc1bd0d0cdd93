# 990: a user whose jobs are larger than the others' does not get her share

State: fixed. What follows is the first attempt. [The second](../fair-share.md#one-owner-for-reservations) replaced it, and closed the open case.

**Found by** independent testing of every promise. With 20 shares to 1 and jobs of four cores, she ran 4 jobs against 19.

**Causes.** The first guess was only that room is gathered for one job of a kind at a time. But the shares made no difference at all: the simulation gave the same counts for 1 and for 20.

- A host that runs one job of four cores still shows three free slots. So the other user's small job was also sent to the campus to wait, once her turn had been passed over, and the campus serves those in the order of their coming.
- A place that had just been given to her job was counted again for four small ones, which then waited there too.
- Her waiting job often kept a host that one of her own jobs filled, and so gathered nothing.

**Fix.** A job is not sent to wait for hosts that a larger job of a user ahead of it waits for. What a larger job is about to take is not counted for the users behind it. A new job gathers last on hosts that its like fill.
While another user waits, up to four jobs of a kind gather on a campus. Running jobs after ten lifetimes, in the simulation, on hosts of four slots:

| Hosts, her jobs, shares | Before | After |
|---|---|---|
| 9, four cores, 20 : 1 | 4 : 18 | 8 : 1 |
| 9, four cores, 1 : 1 | 4 : 18 | 6 : 8 |
| 6, two cores, 20 : 1 | 7 : 10 | 11 : 1 |
| 9, over half the memory, 20 : 1 | 6 : 14, with all but the third change | 9 : 5 |

**Wrong turn.** Counting only what was given out in the same round left her 23 hosts of 30, against 29. Counting every job on its way, whoever's, could have kept a small job from its turn behind a stream of large ones.

Independent testing of the fix then found that a third user's job of middling size starved behind a large one that could not start, while the smallest took its turns. So only the smallest kinds that wait are kept from gathering.

**Still open.** More testing showed what that costs: with any yet smaller job in the queue, she runs 4 jobs against 19 again. Counting only other users' smaller jobs would let a user's own small jobs starve her middling one,
and would not help a pool with a third user. The campus would have to serve those that gather by their users' shares, which it does not know.

Shares now count cores, or memory in units of 2 GB if that is more. So equal shares split the cores, where the table's second row has 24 to 8. That does not close the open case.

**Weighed.** Giving nothing to users behind her would need no state, but would idle a whole pool for a job that may not fit for days.

**Cost.** More slots stand idle while cores are gathered: 31 of 48 in one run, whose large jobs waited for long ones. She gains about four hosts on a campus in each lifetime of the others' jobs, so a large pool takes long to reach her share.

**Test.** `test_a_user_whose_jobs_are_large_gets_her_share` and those after it, in `tests/site/test_site_misfits.py`.

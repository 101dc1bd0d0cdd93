# 7409: shares counted for nothing where disk ran out first

State: fixed, but large jobs are slow to reach their share.

**Found by** the [journal of fair shares](../fair-share.md), and then measured in the fault simulation: with shares of 1 and 5, two users had three hosts each.

**Cause.** One job of each size waits on a campus for disk, and those go in the order of their coming.

**Fix.** A user who has a slot gets no such place while one who is ahead of her has missed a turn for want of disk there. On those six hosts the ratio is now 2.6, and on 18 over 3.

**Test.** `test_shares_hold_where_disk_runs_out_first` in `tests/site/test_site_futile_work.py`.

**Cost.** While the other user's job cannot be placed at all, hers take only room that is free without clearing.

**Left.** On a pool with no churn, jobs of eight cores had 56% of their share after 30 hours. A reserved host counts as its user's while it empties, as the manual says, and no healthy job is stopped to hasten that.
The expected failure is in `tests/site/test_site_open_bugs.py`: once every earlier job has ended, a user of such jobs has 4 of 16 hosts, where her share is 8.

## Attempt

Run and dropped: letting half of the hosts be reserved, in place of 15%. The expected failure passed. In one run each of `python -m drills.bench.shares --no-churn`:

| In the six hours to | 12 h | 18 h | 24 h | 30 h | 36 h |
|---|--:|--:|--:|--:|--:|
| Jobs of eight cores, % of their share, with 15% | 0 | 0 | 6 | 60 | 95 |
| With half | 4 | 23 | 62 | 100 | 107 |
| Cores busy, %, with 15% | 98 | 96 | 95 | 96 | 99 |
| With half | 93 | 91 | 95 | 98 | 98 |

So the share comes either way. The change gains six hours, still takes a day, and idles a further twentieth of the pool for half of that.

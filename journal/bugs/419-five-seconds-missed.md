# 419: saves may take over 5 s to resume after a server's death or pause

State: open.

**Found by.** The drill `promises-frozen`, and [the journal](../failover.md), which has stalls of 10 to 17 s.

**What was tried.** A real pool of three brokers, two controllers, 12 hosts and 6 jobs that save twice a second. Each broker and one controller was paused, and
then killed. The longest gap between a job's captures was 2.2 s, and 3.2 s with the whole pool on two busy cores. So no timer is at fault by itself. A first
harness gave 11.9 s, which was its own wait for `status` from the paused broker.

In the fault simulation, every message was then made late at random, on six seeds each:

| Up to, s | A save with no fault, s | After the leader's death, s |
|--:|--:|--:|
| 0.3 | 0.8 to 2.0 | 4.3 to 6.3 |
| 0.6 | 1.7 to 3.9 | 4.7 to 7.3 |
| 1.0 | 3.6 to 7.5 | 6.5 to 12.2 |

**Cause,** as far as that shows. About 2.5 s go to noticing the death. The election, the controllers' return and a whole save follow one another, and each hop waits for a core.

**Why it is open.** Shorter timers would depose healthy leaders on those same machines. What is left is to make a save cheaper. The stalls of 10 to 17 s were not seen again, and `promises-frozen` passed unchanged at df33c24, on 32 cores with a load of 30.

**Test.** An expected failure in `tests/site/test_site_open_bugs.py`, with late messages in place of busy cores.

**A cheaper save would not be enough.** In that test's pool, every message to or from a host was made instant, which is the most that a cheaper save could gain. Over 12 deaths of the leader each, saves resumed after 3.5 to 6.4 s, and 4 missed the five seconds.
Unchanged, it was 3.6 to 9.6 s, and 10 missed. The rest is noticing the death, the election and the controllers' return. Only a save that came over 0.7 s after the death was counted.

## Attempt

The leader's lease, the controllers' patience and their beats were shortened together, in that test's pool. Each row is 12 deaths of the leader.

| Lease and patience, s | Saves resumed after, s | Over 5 s |
|--:|--:|--:|
| 2, as now | 4.7 to 8.5 | 11 |
| 1 | 2.8 to 7.9 | 10 |
| 0.6 | 3.1 to 10.5 | 8 |

None keeps the promise, and the shortest has the worst case. So it was not kept.

## At scale

With 32,000 jobs there were [other causes](../failover-at-scale.md). Some are gone, and the five seconds are still missed there too.
With 20,000 real jobs, [the surviving controllers' campuses make their first saves after 4 to 6 s](../where-the-time-goes.md#the-second-table-at-9adba06c), and the dead one's after 10. One sampled job took 27.
In [the third run](../where-the-time-goes.md#the-third-table-at-590967f5) each campus's first save came after 3.9 to 9.1 s, and sampled jobs' after 4.3 to 12.6.


## Second attempt

A follower now builds its core during the leader's silence, a new leader knows which controller is dead, and a deputy saves the oldest captures first. [The journal](../failover-at-scale.md#the-second-round-do-it-during-the-wait-and-oldest-first) has each change, its cost and what failed.
With 19,500 emulated jobs the worst save took 3.6 s. On slower, real machines, before the last of those changes, each campus's first save came after 4.8 to 6.9 s. So it stays open, and the test with late messages still fails.

**Tests** of the changes: `tests/server/test_head_start.py`, `tests/broker_core/test_core_assignments.py`, `tests/site/test_site_deputy.py` and `tests/site/test_site_rush.py`.

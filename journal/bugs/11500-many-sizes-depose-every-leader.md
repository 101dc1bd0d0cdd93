# 11500: a queue with many sizes of job deposed every leader

State: fixed.

**Found by** independent testing of load. Ten users each had 1,000 queued jobs of unlike `memory`, which waited for one large host. When 100 slots came free for another's small jobs, one step took 7 s. The leader was deposed before it committed, and so was each next one. 0.6.0 has it too.

**Cause.** Each job of a round weighed every line that had missed its turn, to see whether a host should be kept for it. It also sorted its own user's lines again. So a round was bounded in jobs, and not in work.

**Fix.** A round keeps a heap of each user's lines, and asks about each once (`policy/fair_share.py`). Those that were passed are sorted out once, by user and by the offers on which they could gather room (`placement/overtaking.py`).
After 20 misfits, the roomiest host of each offer rules out the rest, where each had searched the hosts.

| One round of 100 jobs, s of CPU, one run each | Before | Each line once | And the roomiest hosts |
|---|--:|--:|--:|
| Past 1,000 sizes of the same user | 0.53 | 0.012 | 0.044 |
| Past 10,000 of ten users | 4.9 | 0.15 | 0.13 |
| Past 100,000 of a hundred | | 2.1 | 0.76 |

**Cost.** A round tries to keep hosts 64 times at most, and only for the first 10,000 lines that it has passed. Those who are owed the most come first. A round still takes time for each size in the whole queue, as the last row shows.

**Test.** `tests/broker_core/test_core_many_sizes.py`, which counts calls.

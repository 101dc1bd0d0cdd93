# 11401: a host sent a displaced job away before it had started

State: fixed. It cost time, and no answer.

**Found by** repeating the run of [11400](11400-lost-lab-shares-late.md) on real processes: five labs of two one-slot hosts, each with a sleeping job, of which four hosts stop half a second apart.
One job was refused by four hosts within a second, each of which said that its jobs "had grown into the memory that it shared". It then kept off those hosts, and in another run one had not started after a minute.

**Cause.** A guest counts as leaving unused what it did not use before. Its arrival has the host measure its jobs, if the machine's use has grown or the last measure is old.
A sandbox cannot be measured until it has been set up, and that counted as using all of its memory.

**Fix.** Until then, what was expected of it stands.

| Seconds until the last of the four ran again | |
|---|---|
| Before both fixes | 14.2; over 60; 13.9 |
| After | 7.0; 6.1; 7.1 |

With the fault in the pool's first minute, it was 13.8 and 5.6 before, and 6.1 and 14.3 after. In that last run, hosts had probably not yet measured their own jobs, which they do every 30 s.

**Left.** A measure that fails or is slow still counts as all of a job's memory, and can send a guest away. The owner's memory comes first.

**Cost.** None seen.

**Test.** The last of `tests/host/test_memory_budget.py`.

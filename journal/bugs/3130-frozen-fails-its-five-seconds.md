# 3130: `promises-frozen` failed its five seconds

State: fixed, in the drill. The product was not at fault.

**Found by** repeating seed 708456 after the fix of [2991](2991-old-connections-are-refused-after-a-failover.md). P1 to P4 held in each run below. Each had six cores.

| At cfcf2fd4 | Refusals as in 2991 | The checker's submissions after the leader's two pauses | The drill's own | Failed by |
|---|--:|--:|--:|---|
| Unchanged | 14 | 6.7, 7.7 s | 3.3, 4.6 s | Those submissions |
| The checker reads disks in other processes, and its stack is sampled | 20 | 3.8, 4.0 s | 2.9, 3.1 s | Saves of 20 and 8.2 s |
| That, with 2991's fix turned off | 1,901 | 19.8, 13.4 s | 9.2, 3.8 s | Those submissions |

So 2991 was real, and its fix works.

**The likely cause of the rest is the checker's own client.** In the first run, new leaders led after 2.0 and 1.6 s. But that client begins a submission every 0.25 s, and it then began none for 4.7 s, and for 1.6 and 3.5 s. A timeout of 4 ms took it 1 s.
It opens a connection for every request that waits at a paused broker. In the second run its loop stood still for up to 10 s in TLS handshakes, and around the leader's pauses for 1.4 to 1.7 s in the garbage collector.

**A wrong guess.** We first blamed the threads that read disks. The stalls remained without them, so that change was not kept.
In the second run, the two slow jobs that we looked at had just started, and went 24 and 27 s without a first save. They probably had no CPU, but that was not measured.

**A process of their own** was then built for the timed submissions. In one run, on four cores of an overloaded machine, they took 2.9 s after both pauses of the leader. P1 to P4 held, and the drill still failed, by one save of 5.5 s ([419](419-five-seconds-missed.md)).

**Fix.** That process is kept (`drills/history/submitter.py`). Alone it made the check weaker: with 2991's fix turned off the drill passed, as that process has few old connections. So the drill's own submission at each fault is now held to the five seconds too.

| One run each, at a load of 100 to 180 on 32 cores | The checker's submissions | The drill's own | Slowest save |
|---|--:|--:|--:|
| Unchanged product | 2.9, 2.7 s | 2.9, 3.3 s | 3.4 s |
| With 2991's fix turned off | 2.4, 2.8 s | **5.8, 7.1 s** | 3.9 s |

The second record fails the final check. The first was judged before the drill's own submissions counted.

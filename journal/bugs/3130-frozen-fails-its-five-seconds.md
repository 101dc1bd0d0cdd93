# 3130: `promises-frozen` still fails its five seconds

State: open. It has no test but that drill.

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
The change is not kept yet, as it has had no run beside the unchanged drill.

**To do.** Keep that change once it is seen that it still fails without 2991's fix. A cap on open requests would be simpler, but would have hidden 2991.

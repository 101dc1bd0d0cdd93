# Simulating the target pool

**The problem.** The simulator had one kind of host, jobs of one core and no snapshots. And with every core lent it predicted 3.6 to 4.2% lost, where separate machines lost 13%.

## What was added

`drills/scenarios/target.toml` has two kinds of machine, five CPU classes, NAT, closed labs, and 60 kinds of job. Classes are dealt to labs by size, and none can resume another's snapshots, which is the harshest reading.
The baselines place by cores, memory and class too, and pay for the same snapshots. Those that use peers know no relays, and so refuse this pool.

`small-target.toml` is its twin: one campus of 93 hosts with 465 jobs, two classes, and labs and their links at a quarter of their size.
Our first twin had 200 hosts on two campuses, and took 119 s of CPU for its first hour, while still a quarter full. That was too slow to tune on.
The twin overstates restores, since its lab links are thinner than a host's, and one class change takes up to a sixth of it.

## Why full hosts were three times too hopeful

The costs had been fitted to virtual machines whose network is a tunnel, but only to their agents' CPU. The tunnel's own work runs in the kernel on the jobs' cores, and was in no figure.
So the simulator was wrong both ways: too dear for a real data path, and too cheap for those machines. The costs are now fitted to single saves of 2,000 MiB, measured on one machine at e6ae0a1.

| CPU s, real; simulated | Runner | Relaying holder | Last holder |
|---|--:|--:|--:|
| 5 MB changed | 0.30; 0.32 | 0.69; 0.71 | 0.54; 0.64 |
| 150 MB | 1.20; 1.26 | 2.28; 2.19 | 1.92; 1.93 |
| All | 5.62; 5.55 | 6.88; 6.97 | 4.31; 4.36 |

Between saves, an agent with two jobs of 1,000 MiB took 1.4 to 1.8% of a core, and one with a small job under 0.6%. So watching costs 0.2% of a core for each job and 0.6% for each GB. That split is a guess.
We then played both real runs again, as eight jobs of the reference mix on four hosts of two cores.

| | Expected lost, % | Checkpoints' age, s | The agent, % of a core | GB a host a day |
|---|--:|--:|--:|--:|
| **One machine, 1,000 MiB: two real runs** | 2.22, 2.42 | 261, 265 | 2.9, 3.4 | 127, 132 |
| Simulated with the old costs | 2.93 | 246 | 4.5 | 178 |
| With the new | 2.14 | 266 | 2.9 | 149 |
| **Separate machines, 2,000 MiB: real** | 12.4 to 13.5 | 137 to 473 | 7.9 | |
| Simulated with the new costs | 2.10 | 327 | 2.6 | 122 |
| With `--cost wire_per_gb=10` | 4.41 | 295 | 7.4 | 205 |
| With 25 | 12.6 | 212 | 13.6, with the tunnel | 187 |

So it is within a tenth on one machine. On separate ones, a tunnel that takes a whole core at 340 Mbit/s would explain the gap, and agrees with [a trace](computing-jobs.md) in which it took as much as the agent.
That figure was not measured, so this is a sufficient cause and no proof. [Measured later](real-full-hosts.md#the-first-answer-the-network-is-a-fifth-of-it), the tunnel cost a fifth of that.

## What a snapshot costs

One run of `python -m drills.bench.snapshots`, at a load of 165 on 32 cores, with medians of three saves. The agents' CPU was the same as for files: 0.35 against 0.31 s for 30 MiB, and 8.6 against 8.8 s for 2,000 MiB.
The pause was 0.23 and 0.42 s longer, but that load inflates it. The simulator adds 0.04 s and 0.12 s a GB, which is near the prototype's 0.03 s for 30 MB and 0.28 s for 2 GB.

## Before any tuning

All simulated, with the policy of 0.4.0 and its budget of 330 GB, on one seed each. Hours are of the day, and class changes come from 9 to 17.

| Points | Hours | Lost | Pauses | CPU | Redone | Saving a draft | Slot | Fetching | GB a host a day |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The twin | 7 to 11 | **2.70** | 0.07 | 0.41 | 1.64 | 0.11 | 0.21 | 0.20 | 263 |
| The target pool, server with deltas | 7 to 21 | **3.03** | 0.05 | 0.57 | 1.63 | | 0.55 | 0.19 | 2 |
| `small-whole`, with 5.25 more for write-back | 9 to 12 | **19.0** | 0.08 | 1.13 | 8.43 | 0.04 | 0.22 | 0.22 | 6,643 |
| `small-whole`, the server | 9 to 12 | **4.40** | 0.06 | 2.45 | 0.56 | | 0.39 | 0.85 | 1 |

Of the twin's 263 GB, deltas were 144 and captures that overflowed 8. The rest were whole copies: 46 for neighbours, spares and changes of holder, 30 for repairs, 25 for first saves, 9 for restores and 2 in the background.
Saves were 29 minutes old on average, and drafts 11.

The server's settings were changed one at a time, on the twin with seed 101. None beat the 1.57% of those that it had: `cpu_weight` 0.2 and 0.5 gave 1.57 and 1.60, `fill` 0.7 and 1.2 gave 1.90 and 1.78,
`queue_seconds` 15 and 80 gave 1.83 and 1.58, and random placement 2.32. Keeping room for the largest jobs gave 1.61, and was on for the full pool's run.
Without it, and with `queue_seconds=80` and `cpu_weight=0.2`, the full pool lost 2.76%. Those are now its settings there.

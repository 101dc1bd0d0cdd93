# Jobs that compute

## The problem

0.3.0 reported 0.35% of lost time, from jobs that sleep and a simulator that gave CPU and disk away free. So the first step was a drill whose job computes:
`drills/computing`. [The manual](figures-before-0.5.0.md#time-that-computing-jobs-lose) has its method and today's figures. This entry has the runs that led there.

Unless it says otherwise, each figure is one run of one job on separate AMD EPYC VMs, as expected lost time in %.

## 0.3.0, reproduced

| Program | Host | Expected lost | Age s | Its host wrote, GB a day |
|---|---|--:|--:|--:|
| 32 MiB, mapped | Two cores | 1.9 | 48 | 42 |
| 1.3 s to save; 5 s; exit 85 with 1.3 and 5 s | The same | 3.4; 7.5; 10.6 | 41 to 44 | 75 to 108 |
| 2,000 MiB: light; medium; heavy | One slot on four cores | 1.8; 5.0; 96 | 100; 143; never saved | 2,800; 13,300; 18,100 |
| Eight of those | Two to a host of two cores | 30 to 49 | 190 to 400 | 1,800 to 9,000 |

## What each change gained by itself

Each row adds to the one above. The first three ran side by side, on different machines.

| Adds | Light | Medium | Heavy | Their hosts wrote, GB a day | 32 MiB: mapped; 1.3 s; 5 s; exit 85 |
|---|--:|--:|--:|---|---|
| No tracer, a quieter watch, and the holders' log (d7512e1) | 0.77 | 1.70 | 96 | 2,600; 13,700; 18,100 | 0.70; 1.96; 5.83; 7.00 |
| Directories in memory (0f82455) | 0.64 | 1.06 | 5.5 | 390; 400; 670 | |
| The interval from the whole cost, a write budget, and drafts (1a1e1d9) | 0.81 | 0.64 | 1.43 | 100; 210; 1,040 | 0.82; 1.49; 1.64; 1.97 |
| One pass, and no copy on the runner (bd2179f) | 1.02 | 0.72 | 1.55 | 430; 230; 110 | 0.60; 1.78; 2.33; 2.62 |

Directories in memory cured the collapse, and the interval cured the slow savers. The new capture did not lower lost time where a core is spare: the old one hid most of
its work in a head start. It took the heavy job's host from 1,040 to 110 GB a day, and a small job's agent from 1.3% of a core to 0.55%. Differences of under
0.5 points in this table are noise, for the reason below.

## Finding the memory first

Three runs of each, on hosts with one slot and four cores.

| Light; medium; heavy | Expected lost, each run | Mean pause s | Age s | Agent, % of a core |
|---|---|---|---|---|
| Before (3f68cf9) | 0.83, 0.85, 5.16; 0.79, 1.12, 1.25; 1.28, 1.51, 1.52 | 0.20; 1.2; 1.9 | 82; 265; 312 | 6; 5; 7 |
| After (34aba53) | 1.35, 1.82, 2.78; 0.52, 0.71, 0.76; 0.53, 1.52, 1.95 | 0.14; 0.14; 0.16 | 65; 77; 106 | 14; 5; 13 |

It did what it was meant to: pauses are level, the cost that the agent reports is near the job's own, and checkpoints are a third as old. **Lost time did not fall in all.** Medium gained, and light lost as much.
Medium and heavy now save three times as often, and the light job's host holds their copies. So the interval is too short: it charges nothing for a holder's work where a core is free, and that seems not to be free.
That is the next thing to measure. The change stays, as the long interval was an accident of one slow pause.

## Where a spare core's loss goes

A small job lost more than its pauses, though a core was free. The guess was that the agent wakes on the job's core, since a core with only a job at nice 19 looks idle.
So we read the kernel's `schedstat` of every process, at 22fa25f, on three VMs of two cores. Each cell has the two jobs that run one process, for 40 s.

| The job, % of its time | Waiting for a core | In the kernel |
|---|--:|--:|
| Outside the pool | 0.01 to 0.04 | 0.00 to 0.03 |
| Outside, at nice 19 | 0.03 to 0.05 | 0.00 to 0.03 |
| Outside, but looking for a `TIDEPOOL_DUE` that does not exist | 0.04 to 0.07 | 0.10 to 0.23 |
| In the pool | 0.25; 0.10 | 0.27; 0.10 |
| The agent pinned to one core, and the job to the other | 0.17; 0.08 | 0.30; 0.10 |
| The same, the other way round | 0.23; 0.11 | 0.30; 0.10 |
| The job at nice 0 | 0.07; 0.05 | 0.22; 0.20 |

**Pinning gains nothing,** so it was not built. It also cost the job that saves in the background 6.6%, as its child shared its core. What the job waits for is not the agent, but
the network's interrupts and the kernel's threads for each core, which follow the packets of a save. Nice 0 would gain 0.1 points, at the owner's cost.

| What a mapped job of 32 MiB loses there | Points |
|---|--:|
| Its own look, a system call every 10 ms. Any path costs the same. | 0.1 to 0.2 |
| Interrupts and kernel threads, for its saves and the two copies that its host keeps | 0.1 to 0.25 |
| Pauses | 0.03 |
| Work at risk, restores and hosts' pauses | 0.11 |

An idle agent took 0.08 to 0.18% of a core and woke 4 times a second. With such a job it took 0.4 to 0.8%, and woke 24 times. So a save of 4.5 MB cost a host about 0.25 s, mostly not for its bytes.
A job lost all of that on one core, about 40% of it on two, and about 3% of a busy agent's time on four.

**The rest was the machines.** Their neighbours stole 0.0 to 0.65% of a core, differently from minute to minute. On the quiet ones the same commit that had given 1.4, 1.6 and 3.4 gave
0.51 for the mapped job, 0.96 for the one that takes 1.3 s to save, and 0.63 on one core. The drill now measures steal in both runs, and prints the figure without it beside the plain one.

## The first full table, at 22fa25f

The two versions ran on different VMs, with runs outside of 45 to 100 s, and steal was not measured.

| Program | Host | 0.3.0 | Now | Target | Age s | GB a day, 0.3.0 | Now |
|---|---|---|---|--:|--:|--:|--:|
| 32 MiB, mapped | Two cores | 2.4 (2.0 to 2.5) | 1.3 and 1.5 ¹ | 0.3 | 31 | 42 | 7 |
| The same, nine runs | One core | 4.1 (3.2 to 9.0) | 3.4 (2.2 to 7.8) | 0.6 | 27 | 43 | 16 |
| 32 MiB, 1.3 s to save itself | Two cores | 3.4 (3.3 to 4.4) | 1.6 (1.6 to 2.0) | 1.0 | 208 | 74 | 6 |
| 5 s to save itself | Two cores | 8.8 (8.8 to 17.3) | 2.3 (1.7 to 2.5) | 1.8 | 356 | 74 | 16 |
| That, in the background | Two cores | | 1.5 (1.4 to 1.6) | 0.4 | 31 | | 10 |
| Exit 85: 1.3 s to save, 5 s to start | Two cores | 10.6 (10.1 to 11.5) | 2.3 (2.3 to 2.9) | 2.0 | 414 | 75 | 12 |
| 32 MiB, mapped ³ | Four cores | | 0.57 (0.44 to 0.89) | 0.3 | 29 | | 11 |
| 1.3 s to save itself ³ | Four cores | | 1.2 (0.86 to 1.8) | 1.0 | 177 | | 15 |
| 5 s, in the background ³ | Four cores | | 0.36 (0.25 to 0.78) | 0.4 | 33 | | 46 |
| 2,000 MiB, mapped: light | One slot on four cores | 2.9 (2.6 to 4.4) | 1.8 (1.4 to 2.8) | 0.4 | 65 | 2,800 | 560 |
| Medium | The same | 3.7 (3.5 to 4.5) | 0.71 (0.52 to 0.76) | 0.4 | 77 | 13,600 | 220 |
| Heavy | The same | 97, and never saved | 1.5 (0.53 to 2.0) | 0.8 | 106 | 18,100 | 97 |
| Four light, two medium and two heavy ² | Two to a host of two cores | 30 (20 to 47) | 10.5 (7.7 to 16) | 1.5 | 254 | 4,100 | 410 |
| GROMACS, with `restart_files` | Two cores | | 1.5 (1.1 to 1.5) | | 47 | | 2 |
| LAMMPS, likewise | Two cores | | 1.1 (0.87 to 1.4) | | 46 | | 3 |
| PyTorch Lightning, likewise | Two cores | | 1.7 (1.6 to 1.7) | | 33 | | 3 |
| `examples/training`, which offers after every short epoch | Two cores | | 4.6 (4.5 to 5.1) | | 23 | | 1 |

¹ The third gave -1.6, as its run outside was disturbed and lost 10%.
² Measured before agents found a capture's memory ahead of the pause.
³ Measured for 10 minutes, after 1 of warming up.

## The second, at 20db5c4

[The manual](figures-before-0.5.0.md#time-that-computing-jobs-lose) has it. Between the two came [priced plans](interval.md), [a connection for bulk](bulk-connection.md), [borrowed memory](memory-budget.md) and [offers that pass](passing-offers.md).
Those entries say what each gained alone. The machines were quieter too: 0.3.0's mapped job lost 1.4 where it had lost 2.4. So the ratio to 0.3.0 is the fairer measure.

| Against 0.3.0 | Mapped | On one core | 1.3 s | 5 s | Exit 85 | Light | Medium | Every core lent |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| At 22fa25f | 0.58 | 0.83 | 0.47 | 0.26 | 0.22 | 0.62 | 0.19 | 0.35 |
| At 20db5c4 | 0.50 | 0.43 | 0.44 | 0.26 | 0.21 | 0.34 | 0.13 | 0.48 |

The numpy loop went from 4.6 to 0.79, and the light job's host from 560 to 310 GB a day. Slow savers gained nothing, as they were near their floors.

**The mix did not gain,** though each of its saves takes less CPU. Its hosts' agents took 15 to 28 s a minute until the first and second saves were over, in the fifth to ninth minute, and about 3 s a minute after that.
A heavy job there waits over 15 minutes for its next save, so a run of this length sees neither a steady state nor a whole cycle. The jobs lost 8 to 17 points, of which the agent's own CPU explains 3 to 5, and steal 1 to 2.5.
A trace of a like host showed the VM's network tunnel taking as much CPU as the agent or more. A run of an hour on machines with a real network card is what would settle it.

Three designs were built for that row: a copy on the runner (27 to 30), fingerprints with hashing in the pause (10.5), and borrowed memory with a head start and priced plans (13). Sending while frozen was worked out, and its floor is higher.

An earlier run of the mix, at ce1c415, lent the default 11 GB of disk, and **five of eight jobs never saved.** Overflow was counted twice, and disk that was promised to directories in memory lay unused. Both were mended.

A job's reported cost now includes its wait for a core while its host saves. For the mapped job that is 0.9 s a checkpoint, beside a pause of 0.02 s, and is close to what it lost. Large jobs still lose 1.5 to 4 times what is reported.

## Wrong guesses

- *The run outside can be on any like machine.* On the servers it lost 0.03 to 0.9%, as they were busy with the drill's own polling. And a VM of one core
  loses 2% to its platform's daemons and to stolen time, with no pool at all. That made the same job on such a host seem to lose 4 to 6%. The run outside is now made on each host, before it is lent.
- *One spare core is enough.* On two cores the mapped job lost 1.3 and 1.5, and the background save 1.4 to 1.6, with pauses worth 0.03. On four they lost 0.44 to 0.89 and 0.25 to 0.78, in three runs each.
  A job outside the pool loses 1% on two cores and almost nothing on four, so whatever wakes seems to land on the job's core. [It was not the agent](#where-a-spare-cores-loss-goes).
- *Idle VMs are alike, however many there are.* The platform's own daemons woke 33 times a second in a network of 9 machines, and 133 in one of 39. With caps between sites they took 5% of a core.
- *Offers that are not due are free.* A numpy loop that offers after each short epoch lost 6%, as each went through the agent's core. Frequent ones are now answered by the runtime alone.
- *A hot job can wait for its first save before it moves into memory.* On crowded hosts that took 80 to 300 s, during which it flooded the disk. A young job that maps a large file now starts again at once, and lost 16 s.
- *The pause is the pass over the state.* On these VMs new memory costs 1.5 s a GiB, and an instance's second capture needed 2 GB of it: 3 s, against 0.1 to 0.2 s for the pass. That pause then set an
  interval of nine minutes. The memory is now found before the job is asked.

## Three hosts of one core
Real, at 32dae828: `drills.computing pinned three --daily-writes 80GB --outside 10 --warm-up 100 --seconds 540`, once, on four cores of a machine whose load was 17 to 46. Each host ran one job of 2,000 MiB on its only core, and held the others' copies.

| | Light | Medium | Heavy | Target |
|---|--:|--:|--:|--:|
| Expected lost time, % | **1.08** | **1.28** | **1.41** | 1 |
| Lost in the window; outside the pool, % | 0.74; 0.08 | 0.91; 0.06 | 0.74; 0.03 | |
| The checkpoint's mean age, s | 143 | 159 | 305 | |
| The agent's CPU, % of the core | 0.7 | 0.7 | 0.6 | |
| Whole cycles of saves | 1 | 0 | 0 | |

Every job was then restored, exactly. The heavy job was not saved within the window, so its figure is too low, and two jobs with no whole cycle make this no more than a first look.
What was lost is about what the agents used, though only three captures fell in the window, with 2.9 s of pauses. What else they did was not profiled.

## Three hosts of two cores: 0.5.1 beside 0.6.0
Real: 7b7da0f5 and 4bb64690's product, by `drills.computing pinned six --outside 10 --warm-up 110 --seconds 540 --restore 60`, with the default budget of writes. The machine was a VM of 32 cores that ran nothing else, and had no steal.
Three runs of each in turn would have left six minutes a run, which holds no whole cycle. So the versions ran side by side three times, on seven cores each, and changed cores for the second. They shared one disk, which is why the row has six jobs and not the eight of `mix`.

| Expected lost time, % | 0.5.1: first run | Third | 0.6.0: first | Second | Third | Floor |
|---|---|---|---|---|---|--:|
| Light | 2.33, 3.01, 2.98 | 2.34, 1.47, 1.82 | 0.94, 0.88, 1.42 | 0.97, 1.16, 1.15 | 1.13, 1.12, 1.01 | 0.32 |
| Medium | 2.06, 2.30 | 1.49, 2.56 | 1.71, 2.08 | 1.35, 1.95 | 1.75, 1.78 | 0.76 |
| Heavy | 2.63 | 2.37 | 2.41 | 1.93 | 1.73 | 1.66 |
| **Weighted 45, 30 and 25%** (target 1) | 2.56 | 2.04 | **1.66** | **1.47** | **1.45** | 0.79 |
| An agent, % of a core | 2.4 to 3.3 | 1.6 to 2.4 | 1.5 to 1.6 | 1.3 to 1.7 | 1.4 to 1.9 | |
| Age of the checkpoint, s | 144 to 282 | 163 to 271 | 137 to 289 | 132 to 269 | 136 to 270 | |
| Jobs with a whole cycle | 2 | 1 | 4 | 4 | 4 | |
| Restores that ended in their 60 s, all exactly | 3 | 3 | 2 | 2 | 1 | |

The floor is the least of C / T + 7.3% an hour × T / 2 + 0.05 points over all intervals T. C is 0.1 s, and [the roofline's](save-roofline.md) 3 CPU s for each GB that changes in T. With no core to spare, all of C is lost.

- **Of the plain mean, 1.47, the agents are 0.75 points, and work at risk with restores 0.42.** The other 0.3 are pauses and the kernel's work, which were not told apart.
- **The miss is the cost of a byte.** At the 5.6 s a GB that the simulator charges for noise, and 0.3 s a save, the same sum gives 1.16% at best. So no interval reaches 1%, and a save must come within about 1.5 times its roofline.
- **The simulator agrees:** `drills.simulator.truth` gives 1.52% for this window. Over four hours it gives 1.31%, as checkpoints grow older and the agents quieter.
- The heavy job had no whole cycle. Its figure holds its second save, and an age that is too low.
- A minute was too short to hold and restore six jobs at once: a link's budget takes 34 s for one copy. No restore was wrong.
- 0.5.1's second table was lost, as the drill failed to remove its folder before it printed. That is mended.

# The figures that 0.6.0 was released with

This was its page on performance, with the comparisons to 0.4.0, 0.5.0 and 0.5.1.

These figures are of 0.6.0, unless another version is named. The journal has their commits, and the floor and cause of each miss. [Older figures](figures-before-0.5.0.md) cover submissions, VMs and HTCondor.

*Real* means sandboxed jobs on separate agents, *emulated* real servers with imitated hosts, and *simulated* [a virtual clock](../docs/simulator.md). Ranges span all runs, and **missed targets are bold.**
Unless a section says otherwise, everything ran over loopback on one AMD EPYC VM of 32 cores. Run each command with `python -m`.

## A save and a restore

Real: `drills.bench.real_programs --at-once 8 --saves 2`, three runs of each version, in turn, except that 0.6.0's scattered, forked and 400 processes ran later. The programs are an H2 database in Java, PyTorch, minimap2 and a numpy stencil, of 1.1 to 1.6 GB.
The peers are stock CRIU with tar, borg or restic. [The journal](real-programs-benchmark.md#every-row-of-the-table) has each row's roofline.

| Measure | 0.5.1 | 0.6.0 | Target |
|---|---|---|---|
| CPU on three hosts for each GB changed, s | 12 to 20 | 5.3 to **8.3** | 6 |
| That, over the best peer's | | 0.44 to **0.69** | 0.5 |
| CPU of minimap2's save, with 1% changed, s | 2.0 to 2.6 | **1.1 to 1.6** | 1 |
| What a holder writes, over what it receives | 1.2 to 5.6 | 0.91 to 1.05 | 1.1 |
| An agent's peak memory, over its job's | 2.1 to 3.0 | **1.12 to 1.22** | 1.1 |
| Where little changes: at the first save; later | 2.2; 1.2 | **1.14**; 0.16 | 0.2 |
| The pause, s: the four programs | 0.34 to 0.50 | 0.13 to **0.53** | 0.25 |
| 1.5 GB in scattered pages | 8.3 to 13 | 0.31 to 0.37 | 0.5 |
| 1.5 GB that 64 forked workers share | 20 to 24 | 0.87 to 1.3 | 1.5 |
| 400 processes | 3.6 to 5.7 | **1.5 to 1.8** | 1 |
| 2 GB, with 6 GB of cold files, which are **read after it** (the case `cold`) | 2.0 to 3.1 | 0.19 to 0.43 | 0.5 |
| A killed host to computing again, s | 2.9 to 7.8 | 1.1 to **2.7** | 1.5 |
| For 8 GB (`large`, one run) | | 4.2 | 9 |
| Slowdown before a restore; after one, %: calling `stat` | -2 to 5; 12 to 15 | 1 to **6; 6 to 12** | 3 |
| Starting brief programs | 15 to 19; 73 to 88 | **13 to 18; 64 to 71** | 10 |
| The pool's CPU for a job that does nothing, ms (`drills.bench.empty_jobs`) | 133 to 156 | **126 to 143** | 80 |
| An idle agent, MiB: fresh; after jobs (`drills.bench.waits idle`) | 107; 109 to 112 | 54; 60, in one run | 60 |

- Every timed restore gave the right output. A slowdown is a run's median of seven pairs, and those of `stat` are noisy.
- A restored job pays about 0.3 ms for each program that it starts, and more if they overlap. The row's programs do nothing else. A job that computes is not measurably slower (0.5.0).
- A first snapshot pauses for longer: up to 3 s for the workers or the 400 processes, and 6 to 19 s for 2 GB on a host with no memory to hold it. Before Linux 6.7, forked workers cost 0.1 s a GB each, at every snapshot.
- A job of 16 GB (`largest`, two runs) pauses for 3 to 5 s at first and then for 0.7 to 1 s, and is restored in 7 to 8 s.

## Lost time

Real. *Expected lost time* is what a job loses against the same program outside the pool. To that are added 7.3% an hour of its checkpoint's mean age, and 0.05 points for restores, which stand for the churn that a short run does not meet.

```sh
python -m drills.computing pinned six --outside 10 --warm-up 110 --seconds 540
```

Every core is lent: a host has two, and two unchanged jobs of 2,000 MiB. Light, medium and heavy jobs keep changing 150, 600 or all of it, and their pages do not pack. A cell has each run's mean.

| Expected lost time, % | Before | 0.6.0 | Floor | Target |
|---|---|---|--:|--:|
| [On one machine](computing-jobs.md#three-hosts-of-two-cores-051-beside-060), for 9 minutes | 0.5.1: 2.6, 2.0 | **1.7, 1.5, 1.5** | 0.8 | 1 |
| Its light; medium; heavy jobs | 1.5 to 3.0; 1.5 to 2.6; 2.4 to 2.6 | 0.9 to 1.4; 1.4 to 2.1; 1.7 to 2.4 | 0.3; 0.8; 1.7 | |
| [On separate VMs](real-full-hosts.md#the-answer-for-060-38-by-default-of-which-networking-is-a-quarter) that are short of memory, for 21 minutes | | **3.8** | 1.8 | 2 |
| That, with `daily_writes` at 330 GB | 0.5.0: 7.1, 5.0 | **5.7, 8.4, 7.6** | | 2 |

- On one machine the versions ran side by side, on cores of their own. 0.5.1's third table was lost.
- The separate VMs' own networking took 1.0 points, and 1.7 to 1.9 with 330 GB. Their neighbours took 0.6 to 2.5 more than from the runs outside.
- Two thirds of the jobs were measured over whole cycles of saves, but only one heavy job. Of 50 restores, 23 ended in the time allowed, and were exact.
- With 0.5.0, one such job on a host with cores to spare lost 0.3 to 0.5%, and one of 32 MiB on a single core 0.4 to **0.9%** against a target of 0.7.

## Waits and an agent's CPU

Real: one run each, on two cores of a busy machine. Times are medians, with the slowest case in brackets.

| Measure | `drills.bench.` | Result | Target |
|---|---|---|---|
| Submit to running, s: one broker; three | `waits start` | 0.15 (**0.38**); 0.22 (**0.28**) | 0.25 |
| An array of 100,000, s | `waits arrays` | 0.19 (**3.2**) | 0.5 |
| `status`, with a million queued, s | The same | 0.14 (0.18) | 0.25 |
| An owner has the CPU back, with `--on-reclaim kill`, ms | `owners reclaim` | 45 to 56 (89) | 100 |
| An agent with two jobs, between saves, of a core | `idle_agent` | **0.37%** | 0.3% |

A Snakemake workflow of 11 brief steps takes **35 to 59 s,** and **56 to 64** on a new pool, against 4 at home and a target of 20 (`drills.bench.brief_steps`). The whole pool shared three cores of a busy machine. [The journal](brief-steps.md) accounts for the time.

On those cores, `data` from an S3 server on loopback took 0.5 to 0.8 s to submit for 1,000 bytes, 53 s for 3 GB of random bytes, and 169 s for 15 GB that pack to a tenth. The jobs began 0, 71 and 152 s later.
Each large run lost a host and two brokers on the way (`drills.bench.remote_data --kill`).

In one two-hour run of `soak` with 0.5.0, 400 agents ran 3,654 jobs, all correctly. Between its last two half hours, an agent's heap grew by 0.2 MiB, **a broker's or controller's by 1, and the vault's by 3.5.**

## Unchanged programs

Real: [all 36 programs](checking-0.6.md#unchanged-programs) of `drills.unchanged` had identical output, but for times and the like, and a notice from Java. 32 lost ten hosts, and four ended after six to nine.

## Simulated pools

Simulated, on [twins of about 100 hosts](../docs/simulator.md#the-scenarios) that lend every core to unchanged jobs of 0.1 to 8 GB, with three fresh seeds. No pool of full size has been simulated with 0.6.0.
The target pool ran for whole days: `drills.simulator.sweep out --variant small-target`, or `small-target-mixed`. The teaching week, `small-week`, ran in 31 slices, and a limit on time cut 5 to 16 of its busiest hours, which flatters it.
[The journal](misses-of-the-week.md) has each seed, and the cause of each miss.

| Measure | Result | Target |
|---|---|---|
| Lost time in the teaching week, % | 2.1 to 2.6. With a tuned checkpoint server on each campus, on other seeds, 4.7 to 5.0 | 3 |
| Of that, the nightly reboot | 0.31 to 0.40 | 0.4 |
| Jobs that start over in it, each within its first 184 s | **3 to 5** | None |
| Lost time on the target pool, %: hosts vanish; most are reclaimed | **1.3 to 1.5; 0.64 to 0.85** | 1.2; 0.6 |
| Jobs of 8 GB, %: where hosts vanish; in the week | **3.6 to 5.8;** 6.4 to 8.4 | 3 for the first |
| Saves' age: mean; p99 | **46 to 62 minutes; 3.8 to 4.4 hours** | 45; 2.5 |
| GB that a host writes a day: mean; the target pool's worst host | **65 to 78;** 116 to **145** | 60; 120 |
| Goodput with a backlog, in two runs of four hours | 97% | 96% |
| Hours of the week with a campus over 15 points from the pool's busy share | **22 to 30** | None |
| The week's stranded restores: of 3,400 under churn; of 2,500 at classes | **1 to 7;** 0 to **28** | 1 in 10,000; 1 in 1,000 |
| A link's worst ten seconds, % of its budget | 90 to **148** | 100 |
| Lost by a campus that is cut off for an hour and loses a lab, % of that hour (`small-cut-off`, and a campus of 500) | 3 to **30** | 5 |

## Failures

Real, behind NAT and with 0.5.0, unless a row says otherwise. [The drills](../docs/drills.md) check every answer.

| Measure | Result | Target |
|---|---|---|
| Lost time against a routed network, with a third of the labs closed: a storm of saves; a power-off; a stampede of restores (`compact-*-snapshots`, three seeds) | **1.14**; 1.04; 1.03 times | 1.1 |
| With every lab closed | **1.53**; 1.05; **1.12** times | 1.1 |
| A holder slows to 1% of its link: work at risk; a restore (routed) | 9 to 14 s; 3 s | 14 s; 6 s |
| A host falls silent, until the last of its 16 jobs runs again | 4.6 s, and **8.3** on shared cores | 5 s |
| A machine with the leader, a controller and a relay dies, until the last of 12 jobs saves | 4.4 to 4.9 s | 5 s |
| A lab of 300 loses power, until its jobs run again (simulated, at an eighth of the size, 0.6.0) | Median 8 to 19 s; **87** to 99% within 5 minutes | 20 s; 95% |

The machine was saturated for part of each drill, which flatters the ratios.

## Large pools

Emulated, with 0.5.0 and three brokers: `drills.bench.traffic --jobs 32000 --slots 10 --saves 267 --followers 1000 --failover`. On 4,000 hosts, every save has output, and 39 jobs end each second.
The versions ran side by side on 16 cores each, three times.

| 32,000 jobs | 0.4.0, still starting them | 0.5.0 | Target |
|---|---|---|---|
| The leader, of a core | 73 to 78% | 63, 68, **71%** | 70% |
| The busiest vault | 70 to 77% | 66, **72, 75%** | 70% |
| The biggest controller | 99 to 100% | 40 to 44% | 70% |
| It and the leader are killed, until a job on that campus saves: median | Over 25 s | **5.5, 8.2, 22 s** | 5 s |
| The slowest job | | **14, 17, over 25 s** | 5 s |

No job restarted.

`drills.bench.takeover --outage 3` times only that campus's takeover, on a clock that follows its controller's CPU. On shared cores the slowest save took **6.7 to 7.2 s** in three runs.

Without output, 8,000 hosts hold 64,000 jobs: `drills.bench.emulated --hosts 8000 --slots 16 --interval 120 --queued 0 steady`. In three runs all started within 121 s, which 0.4.0 did not do in 300.
At 640 to 680 saves a second, the busiest controller took 46 to 53% of a core, and the leader 22 to 27%.

## 20,000 jobs on 3,000 hosts

Real: one run of `twenty-thousand-day.toml` on 119 VMs, with firewalls in place of NAT, and caps between campuses. The jobs are unchanged, have 10 MB, last a quarter of an hour and mostly sleep.
All 22,012 answers were right. The biggest controller's one core was the limit: see [where the time goes](where-the-time-goes.md#the-third-table-at-590967f5), and what the history checker doubted.

| Until jobs compute again | Median | p99 | Target |
|---|--:|--:|---|
| 300 hosts lose power | **17 s** | **61 s** | 10 and 60 s |
| 150 are killed, and 50 paused | **18 s** | **101 s** | The same |
| A campus that is cut off loses 50 | 18 s | 57 s | |
| A class takes 315, among first saves. **2 of 2,358 jobs repeated work.** | 65 s | 121 s | |
| Every host reboots, and is off for 30 s. No step was repeated. | 111 s | 166 s | |

When the leader and the biggest controller lost power, sampled jobs saved again after 4.3 to **12.6 s**. The target is 5.

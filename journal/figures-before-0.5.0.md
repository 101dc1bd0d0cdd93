# Figures from before 0.5.0

The manual's four pages of figures, as they stood just before 0.5.0. Each figure names its version; *now* is the code of its day. [The manual](../docs/performance.md) has the current ones.

## Performance

This page has the measured figures, each with the version and the command that produced it. Three subjects have pages of their own:
[the time that computing jobs lose](#time-that-computing-jobs-lose), [the pauses and bytes of a checkpoint](#the-data-path), and [a simulated pool at full size](#the-simulator).

| For | Sections |
|---|---|
| Researchers | [Submissions and commands](#submissions-and-commands), [virtual machines](#virtual-machines) |
| Failures | [Hosts](#host-failures), [servers](#server-failures), [20,000 jobs](#20000-jobs-on-3000-hosts), [an hour on 4,000 hosts](#an-hour-of-faults-on-4000-hosts), [drills](#drills-on-one-machine) |
| Sizing the servers | [Job turnover](#job-turnover), [large pools](#large-pools), [the web page](#the-web-page) |
| Desktops | [An owner's machine](#on-an-owners-machine), [local pools](#local-pools) |

### Method

**A figure that is labelled 0.3.0 or 0.2.0 has not been measured again,** although 0.4.0 has a new controller and a new way of saving.
[The journal](runs-up-to-0.3.0.md) has the earlier runs, with their commits and seeds.

Unless a section says otherwise, the machine is a 32-core AMD EPYC VM with Python 3.11.7 and etcd 3.4.23, on a host that has other tenants.
Links are loopback, and a sync takes 0.2 to 0.3 ms. Runs differ by about 15%. Times are the medians of the runs, with the worst case in brackets.
Missed targets are in bold. Every benchmark checks its answers.

### Submissions and commands

0.3.0, real pools, three runs of `python -m drills.bench.waits start submissions arrays`. HTCondor 23.9.6 took turns with it, on 8 hosts with no
sandbox, tuned to a 20 s lease and a negotiation every 2 s.

| Measure | One broker | Three brokers | Target | HTCondor |
|---|---|---|---|---|
| Submissions a second, one client | **863** to 1,018 | **123 to 150** | 1,000 | 200 to 255 |
| The same, 48 clients | **2,462** to 3,030 | **1,808 to 1,956** | 3,000 | 168 to 172, from 6 commands |
| Their p99, ms | 27 to 31 | **50.1 to 58** | 50 | |
| `submit_many`, jobs a second | 14,600 to 17,700 | 3,500 to 4,000 | | |
| Submit to running, ms | 69 to 89 (120) | 92 to 97 (186) | 250 | 600 to 2,200 |

| Whole command | Seconds | Target | HTCondor, with 10,000 jobs |
|---|---|---|---|
| `submit --array 100000` | 0.14 to 0.18 (0.22) | 0.5 | 4.0 to 4.2 |
| `status`, with 1,000,000 queued | 0.15 to 0.18 (0.21) | 0.25 | 0.30 to 0.35 |
| `status JOB` | 0.14 to 0.19 (0.21) | 0.25 | 0.04 |

With three brokers a commit is two etcd writes in a row, of about 3 ms each. Arrays and `submit_many` avoid that cost. One Python process serves every request,
in about 0.3 ms. Over four fifths of a short command is starting Python. While the VM's host was overloaded, rates fell by up to two thirds.

### Virtual machines

0.2.0, three runs of `python -m drills.bench.vms`, with emulated guests of 2 GB under QEMU 7.2. Each job met five host losses and a 40 s pause, and
matched its undisturbed twin.

| | `xz -8` on 32 MB of text | A script that changes 200 KB a second |
|---|---|---|
| Pause | 100 to 128 ms (312) | 83 to 90 ms (317) |
| First copy on the wire | 138 to 147 MB | 417 to 426 MB |
| Delta after 11 s | 19 MB (31) | 2.1 MB (129) |
| From a fault until it runs elsewhere | 0.8 to 1.8 s (6.8) | 3.3 to 9.2 s (17), with its holders often busy |

A guest is stopped and continued at idle priority, so **a busy host misses the target of 400 ms:** 5 of 69 pauses did in a fourth run, and one in a short trial took 2.9 s.

### Host failures

0.3.0, real pools, `python -m drills.bench.waits TRIAL`, three runs or more. The job has 64 MiB of state, and counts as running once it has checked it.

| Trial | Measure | Result | Target | HTCondor, tuned |
|---|---|---|---|---|
| `kill` | Killed agent to running again | 0.33 to 0.39 s (0.49) | 0.5 s | 23 to 27 s |
| | The same, while the VM's host was overloaded | 0.50 to **0.67 s** (0.87) | 0.5 s | |
| `silence` | Silent host to running again | 2.8 to 3.1 s (3.7) | 5 s at p99 | 19 to 27 s |
| `pause` | Cost of a host's 40 s pause, with 2.6 s and 11.6 s unsaved | 5.4 to 5.8 s; 14.2 to 14.7 s | Unsaved work, a restore, and 5 s | Restarted |
| `newcomer` | A new user's job, behind 100,000 others | The next free slot 26 times, the second twice | One of the next 10 | |

HTCondor paused such a job for 0.27 to 0.37 s at each checkpoint, and sent 67.5 MB.

### Server failures

0.3.0. The target is 5 s for the death or pause of one server. No job on a sound host was interrupted.

| Fault | Method | Next submission | Slowest job's next save |
|---|---|--:|--:|
| The leader is killed, paused or powered off | `promises-servers` | 1.0 to 2.3 s | 1.3 to 2.9 s |
| The same, with a million separate jobs queued | `drills.bench.brokers failover --jobs 1000000` | 3.2 to 3.7 s (4.0) | |
| A controller is | `promises-servers`, `-silent` | 0.6 s or less | 1.2 to 3.4 s |
| A lone broker is killed; from its restart | `promises-one-broker` | 1.3 s or less | 1.6 s or less |
| Every server is paused for 40 s; from their waking | `promises-blackout` | 0.3 s | 1.1 s |
| Every server is killed; from their restart | `promises-blackout` | 2.1 s | 5.4 s |
| Another campus is cut off for 30 s | `promises-cut-off` | 0.4 to 2.3 s | 2.5 to 8.7 s |
| The leader is cut off from the other brokers alone | `promises-deposed` | 1.7 to 2.2 s | 4.6 to 13.9 s |
| A broker and a controller lose power | `promises-power`, three runs | 0.3 to 1.4 s | 2.1 to **27 s** |
| Every machine loses power; from their restart | `promises-power`, three runs | 2.5 to 4.7 s | 5.5 to 8.2 s |

With 0.4.0, one run of `promises-power` on seven VMs had 15 real cuts and 73 right answers, and every check held. After six cuts of a broker and a controller, a submission took 0.5 to 1.3 s and the
slowest save 1.1 to 2.2 s. After every machine's, they took 5.1 and 7.2 s. That run had no delay or caps, and its network stayed up, so peers got resets.

The [scenarios](../docs/drills.md#the-history-checker) keep about ten jobs saving every second on 17 hosts. `promises-power` ran on eight VMs of two cores, 8 ms apart behind
100 Mbit/s, whose cuts discard unsynced writes. Its long stalls came from a dead controller's reservations of bandwidth, which 0.4.0 releases.
With servers and a job's hosts failing together, a save has waited 45 s. With forty jobs on lab links of 20 Mbit/s, the slowest took 9 s.

### 20,000 jobs on 3,000 hosts

One run of `twenty-thousand.toml` on 118 VMs, without NAT or enforced caps. Each agent lends eight slots. The jobs are unchanged, last a quarter of an hour and **mostly sleep.** All 22,012 were right.
The history checker failed the leader's failover. It also doubted two of 138,790 copies, [wrongly](real-full-hosts.md#the-second-answer-every-job-was-right-and-two-checks-failed).

| Measure | Result |
|---|---|
| Lost time: in all; the median job; p99 | 1.9%; 0.25%; 25% |
| Saves; restores; jobs stranded until a host returned | 212,545; 2,242; 8 |
| 300 hosts lose power, to running again | Median 52 s, p99 110 s |
| 150 are killed | Median 19 s, p99 **242 s** |
| The leader loses power in a storm: the slowest sampled save (target 5 s) | **7.1 s** |
| Share of a core, mean and busiest 5 s: the leader; the biggest controller | 48 and 91%; 43 and 96% |

### An hour of faults on 4,000 hosts

0.3.0, one run of `hour.toml` [on 80 VMs](../drills/README.md#on-many-machines) with 239 cores. 4,000 real agents kept 2,000 jobs of 32 MB running, with ten times
the reference pool's churn and a tenth of its link rates. Campuses were 6 to 30 ms apart. **These jobs sleep,** so saving took no CPU from them.
All 4,418 jobs were right, and the run passed the history checker.

| Measure | Result | Target |
|---|---|---|
| Lost time: in all; the median job; p99 | 0.97%; 0.57%; 10.5% | |
| Saves; restores; jobs stranded until a host returned | 399,318; 2,199; 8 | |
| One host loses power, to running again | Median 3.0 s, p99 **28 s** | 5 s at p99 |
| The same, without the 16 of 997 that met another fault | p99 **7.0 s** | 5 s at p99 |
| 300 hosts lose power | Median 3.1 s, p99 6.4 s | 8 s at p99 |
| 420 hosts are killed, and 100 paused | Median 0.8 s, p99 121 s | |
| The leader loses power; the biggest controller is killed: slowest sampled save | 3.6 s; 3.1 s | 5 s |
| The busiest 10 s of an uplink, of its budget | **113%** as a broker rejoined; 86% on the other five | 100% |

| Server process | Mean share of a core | Busiest 5 s (target 70%) | Most memory |
|---|---|---|---|
| Broker | 8 to 27% | 61% | 289 MB |
| Its vault | 30 to 32% | **118%** | 889 MB |
| Its etcd member | 13 to 24% | 38% | 156 MB |
| Controller | 5 to 25% | **90%** | 279 MB |

### Drills on one machine

0.2.0, one run of each [scenario](../docs/drills.md), with capped links. Their jobs last two to six minutes, so a lost second weighs far more than in a job of hours.

| | `baseline` | `storm` | `power-off-short` | `stampede` |
|---|---|---|---|---|
| Lost time | 4.7% | 3.7% | 17.9% | 38.8% |
| The simulator's prediction | 5.3% | **1.8%** | 14.4% | 32.9% |
| Restores | 16 | 9 | 102 | 200 |
| Running again after a power-off: median (slowest restore) | 2.7 s (21) | 2.9 s (3.5) | 49 s (125) | 40 s (137) |

Restores wait for a slot in `power-off-short`, and for six peers' links in `stampede`.

### Faults at peak

`python -m drills.peak_suite --cores 5`, with capped links, on a quiet machine of 32 cores: 0.3.0 and 0.4.0 in turn, on three seeds. Every answer was right. Times are in seconds.

| Drill | Measure | 0.3.0 | 0.4.0 |
|---|---|--:|--:|
| `peak-first-saves` | First save: the median job; the worst | 40 to 50; 81 to 90 | 30 to 33; **91 to 99** |
| | Greatest age of a saved checkpoint, likewise | 41 to 51; 78 to 85 | 17 to 24; 44 to 47 |
| `peak-repair` | Two labs again, likewise | 20 to 22; 39 to 41 | 15 to 19; 26 to 34 |
| | Greatest age, likewise | 45 to 50; 58 to 106 | 33 to 40; 67 to 87 |
| `peak-servers` | The slowest next save, after a broker and a controller lose power | 3.2 to 16.2 | 2.5 to 3.7 |
| | The same, after the servers' pause of 40 s | 1.4 to 3.8 | 1.1 to 1.2 |
| `peak-thin` | The slowest first save; lost time | 93 to 105; 1.2 to 1.8% | 52 to 65; 1.9 to 2.4% |
| `peak-shared-power` | Jobs stranded; the last to run again | 2 to 4; 62 | 0; 3.5 to 3.8 |
| `uplinks-faults` | The busiest link, of its budget; lost time | 111 to 147%; 43 to 48% | 88 to 97%; 46 to 57% |

In a crowd the smallest first saves go first, so the last comes later than in 0.3.0. The links could carry them all in about 66 s.

### Job turnover

Emulated: `python -m drills.bench.traffic --jobs 32000 --slots 10 --saves 267 --followers 1000 --imitators 10 --failover --seconds 15 --ramp 5 --warm-up 120`.
Three real brokers serve 4,000 imitated hosts. Every save has output. Each second brings about 280 saves, 200 polls and 39 ends, whose output and results a client checks.
The leader and the biggest controller are then killed. Three runs, with the two versions side by side on 16 cores each.

| | 0.4.0, still starting its jobs | Now | Target |
|---|---|---|---|
| Jobs saved twice, from their submission | 22,800 to 24,800 in 120 s | All in 100 to 104 s | |
| The leader, of a core | **73 to 78%** | 63, 68, **71%** | 70% |
| The busiest vault | 70, **74, 77%** | 66, **72, 75%** | 70% |
| The biggest controller | **99 to 100%** | 40 to 44% | 70% |
| To each job's next save, on that controller's campus: median | **None in 25 s** | **5.5, 8.2, 22 s** | 5 s for all |
| The same: worst | | **14, 17, over 25 s** | |
| On other campuses: median; worst | 2.7 to 4.7 s; **over 25** | 1.6 to 2.1 s; **10 to 13** | |

Only two runs of 0.4.0 timed the failover. Now no job restarted.

### Large pools

0.3.0, `python -m drills.bench.emulated --hosts N TRIAL`. Three real brokers and six real controllers serve imitated hosts, which have the product's core and real TLS connections but
move no data. The biggest campus has 35% of the hosts. Half of them run a job that saves every 30 to 90 s, and 1,000,000 jobs are queued in arrays.

| Trial | Measure | 4,000 hosts | 20,000 hosts, three runs |
|---|---|---|---|
| `steady` | The biggest controller: share of a core; memory | 16%; 140 MiB | 64 to **76%**; 665 to 972 MiB |
| | The leader: the same | 7%; 71 MiB | 20 to 26%; 113 to 154 MiB |
| `silence` | 300 hosts go silent, to running again | | 2.8 to 2.9 s (3.4) |
| `leader` | The leader is killed: first save | | 2.8 to 3.8 s |
| `controller` | That of 7,000 hosts is killed: first save; last host back | | 1.6 to 2.5 s; 10.4 to 10.8 s |
| `calls` | 42 whole commands: median (slowest, `backup take`) | 0.15 to 0.19 s (1.8) | One run: 0.15 s (2.4) |

20,000 hosts need the whole machine. Of 64,000 jobs on 8,000 hosts (`--slots 16 --interval 120 --queued 0`, two runs, side by side as above), all now start in 123 to 196 s.
After five minutes all but seven at most have saved, and with 0.4.0 only 39,000 to 43,000. **Their steady state has not been measured.**

In `python -m drills.bench.leader month` (0.4.0, one run), etcd holds under 1 MiB of records throughout 90,000 finished jobs. The leader keeps a few hundred bytes for each until it is removed.

### The web page

0.2.0, `python -m tests.web.measure` on 2 cores, with 4,000 hosts and 3,005 running jobs. The leader surveys the pool at most once in 2 s, however many watch, in 8.6 ms.
An answer then takes 0.04 ms, a scrape of metrics 0.8 ms, and a refresh in Chromium 13 ms.

### On an owner's machine

`python -m drills.bench.COMMAND`, at a load of 19 to 45 and without cgroups. Under the service's low CPU weight, a reclaim on a busy machine has not been timed.

| `COMMAND` | Version | Measure | Result | Target |
|---|---|---|---|---|
| `owners reclaim` | 0.3.0 | From `host reclaim` to the job killed, idle or with every core busy | 24 to 30 ms (44) | 0.1 s |
| | | To its 1 GiB freed | 0.19 to 0.28 s (0.31) | 2 s |
| `waits idle` | 0.3.0 | An idle agent: fresh; after running and holding jobs | 45 MiB; 58 MiB; 0.1 to 0.2% of a core | 60 MiB; 0.5% |
| `owners writes` | 0.2.0 | Written by two hosts that allow 100 MB | 90 and 94 MB | |
| `owners network` | 0.2.0 | With a limit of 4 MB/s: inputs; a first save to both holders | 4.1 MB/s; 1.9 MB/s | |
| `soak run FOLDER` | 0.2.0 | An agent's heap, with 400 busy for two hours | 40 to 42 MiB, level only from minute 80 | |

An agent that still holds a copy is about 12 MiB larger. HTCondor's takes about 30 MiB. An agent's log grows by about 4 kB an hour.

### Local pools

Single runs.

| Command | Version | Result |
|---|---|---|
| `scripts/demo`, on 2 cores, as an ordinary user of a bare Debian 12 | 0.3.0 | 39 s, of which the demo takes 19 s |
| `scripts/test`, likewise | 0.3.0 | 14 minutes |
| `local up` with three brokers, on 2 cores | 0.2.0 | 6 s |
| `local up` with 400 hosts; with 2,000 on 12 cores | 0.2.0 | 17 s, and 13.5 MB for each idle host; 67 s |
| `drills.upgrade` from 0.2.0: from a node's stop until every long job had saved again | 0.3.0 | 2.9 to 4.2 s; other runs up to 6.6 s, and once 17 s |

## Time that computing jobs lose

These are real runs of 0.4.0 on separate machines, and **every target is missed,** by far where every core is lent.
With every core lent, unchanged programs now lose [5.0 and 7.1%](real-full-hosts.md#the-first-answer-the-network-is-a-fifth-of-it) in two runs, against a target of 3. The other rows have only [simulated figures](#results) today.

### Results

Expected lost time in %, as the median and range of three runs. The other columns are medians. Bytes written cover everything that the job's host wrote, including other jobs' copies.

| Program | Host | 0.3.0 | Now | Without steal | Target | Age s | GB a day, 0.3.0 | Now |
|---|---|---|---|--:|--:|--:|--:|--:|
| 32 MiB, mapped | Two cores | 1.4 (1.3 to 1.5) | 0.71 (0.55 to 0.86) | 0.79 | 0.3 | 91 | 64 | 7 |
| The same | One core | 2.9 (1.8 to 5.3) | 1.3 (0.64 to 2.0) | 1.2 | 0.6 | 107 | 42 | 9 |
| 32 MiB, 1.3 s to save itself | Two cores | 3.2 (3.2 to 5.7) | 1.4 (1.3 to 1.7) | 1.4 | 1.0 | 218 | 75 | 6 |
| 5 s to save itself | Two cores | 7.7 (7.5 to 7.8) | 2.0 (1.7 to 2.0) | 1.8 | 1.8 | 360 | 74 | 9 |
| That, in the background | Two cores | | 0.57 (-0.23 to 0.66) | 0.66 | 0.4 | 121 | | 6 |
| Exit 85: 1.3 s to save, 5 s to start | Two cores | 9.9 (9.2 to 10.4) | 2.1 (1.9 to 2.2) | 2.1 | 2.0 | 413 | 78 | 7 |
| 2,000 MiB, mapped: light | One slot on four cores | 1.7 (1.3 to 1.9) | 0.57 (0.54 to 0.59) | 0.53 | 0.4 | 70 | 2,860 | 310 |
| Medium | The same | 5.7 (3.1 to 7.1) | 0.72 (0.72 to 0.77) | 0.69 | 0.4 | 110 | 13,200 | 225 |
| Heavy | The same | 97, and never saved | 1.1 (0.85 to 1.1) | 1.0 | 0.8 | 203 | 18,100 | 125 |
| Four light, two medium and two heavy: their mean | Two to a host of two cores | 27 (23 to 27) | 13 (10 to 15) | 11 | 1.5 | 192 | 4,500 | 690 |
| GROMACS, with `restart_files` | Two cores | | 0.59 (0.40 to 0.66) | 0.55 | | 107 | | 9 |
| `examples/training`, which offers after every short epoch | Two cores | | 0.79 (0.67 to 0.81) | 0.68 | | 67 | | 42 |

| Cost | 0.3.0 | Now | Target |
|---|---|---|---|
| The first save of 2,000 MiB, from its safe point: one slot a host; every core lent | 105 to 208 s, or never; 118 to 266 s | 35 to 83 s; 50 to 310 s | 60 s |
| The agent, of a core: with a small job; a large one; two large ones | 1.2 to 2.2%; 5 to 11%; 11 to 21% | 0.3 to 0.6%; 4 to 9%; 5 to 10% | |
| All that a job loses for each checkpoint, against the cost that `status` gives: small jobs on two cores; large ones on four | | 0.7 to 1.8 times; 1.5 to 4 times | Within a quarter |
| Watching over a job, of a core: a lone one; each of 20. Two runs of `python -m drills.bench.watching`. | | 0.15 to 0.20%; 0.03 to 0.04% | 0.1% |
| Inside the sandbox against outside, for a shell that only starts pipelines: before a restore; [after one](snapshot-identity.md#starting-without-tracing). Three runs of `python -m drills.bench.slowdown --pairs 3` on eight idle cores. | | -4 to +4%; +37 to 39% | 3% |

[The data path](#the-data-path) has the cost of a single save, and its roofline.

### Why the targets are missed

- **Small jobs lose 0.3 to 0.9 points outside their pauses.** Looking for `TIDEPOOL_DUE` every 10 ms costs these programs 0.1 to 0.2 on these VMs, even with no pool.
  Most of the rest is the network's interrupts and the kernel's threads, which run on the job's core though another is free.
- **Large jobs pay the same, and a save takes three times the CPU of its roofline.** Their pauses alone, with the work at risk between them, cost 0.25 to 0.55 points.
- **With every core lent, all of that CPU comes out of the jobs.** The agent takes 3 to 5 points from each. The kernel and these VMs' tunnelled network take about twice that, and we have not separated the two.
  The first two saves of all eight jobs also last until about the ninth minute, so the run overstates a long job's loss. The [floor](memory-budget.md#the-floor) is 0.9 to 1.2%.

### Method

Expected lost time is the sum of three parts: the useful time lost against the same program outside the pool; 7.3% an hour of the mean age of the checkpoint that a restore would use;
and 0.05 points for restores. The last two stand for the churn of the [reference pool](#the-simulator), which a short run does not meet.

- Each run is a pool of its own, with a VM for each host, and each host in its own lab. It warms up for 4 minutes and is measured for 15.
  Three sets of VMs ran side by side, and each ran 0.3.0 and then this version.
- The VMs are AMD EPYC, with 4 GiB a core and no cgroups. Those with large jobs are capped at 1 Gbit/s and 200 MiB/s of disk.
  They lend 20 GB of it, since the default, half of what is free, cannot hold the copies. Every other setting but the number of slots is at its default.
- The run outside is made on each host before it is lent, for 100 s. It loses 0 to 1.4% where a core is free, and 1 to 8% where none is, so small differences are noise.
  *Steal* is the time that a VM's neighbours take from it. That column leaves it out of both runs.
- After t seconds, W × (1 - exp(-t / T)) of a large job's state has changed. W is 150, 600 and 2,000 MiB for light, medium and heavy, and T is 600, 300 and 30 s.
- At the end each synthetic job that has a checkpoint is restored, and checks every byte. All of this version's were exact.
- A real program's useful time is its user time, so its own saving counts as useful. `python -m drills.programs` checks that those resume exactly.

On one machine, `python -m drills.computing run mapped dumps-5 light` does all that in a local pool. On several, with any release's `tidepool` on the `PATH`:

```sh
python -m drills.computing prepare kit server:7700      # then copy kit to each machine
python -m drills.computing serve kit pool server:7705   # on the server
python -m drills.computing outside a-host light > a.jsonl            # on each host, with its own label
python -m drills.computing lend kit host a --slots 1 >> a.jsonl
python -m drills.computing run light@a --pool kit/admin.toml --outside 0 > run.jsonl
python -m drills.computing report *.jsonl
```

## The data path

What it costs to capture, send and restore a checkpoint. [formats/copy-store.md](../docs/formats/copy-store.md) says how each is done.

Every figure is real, and from an AMD EPYC VM. Files are mostly in the page cache, so a desktop's cold reads will be slower. Here MB is 10^6 bytes, unlike in [settings](../docs/limits.md).

### Saves and drafts

`python -m drills.bench.hops --crowded`: a snapshot of noise, with scattered changes, on hosts with no core to spare and links of 1 Gbit/s. Medians of three runs, on 32 cores beside other benchmarks. The pause is part of the runner's CPU.

| Kind | State; changed, MiB | Pause s | CPU s: runner | First holder | Last holder | In all | Target |
|---|---|--:|--:|--:|--:|--:|--:|
| Save | 2,000; 5 | 0.55 | 0.59 | 0.43 | 0.41 | 1.4 | 1 |
| | 2,000; 150 | 0.60 | 0.86 | 1.04 | 0.84 | 2.7 | 1.5 |
| | 500; all | 0.36 | 1.08 | 1.48 | 0.97 | 3.6 | 1.3 |
| Draft | 1,000; 75 | 0.36 | 0.46 | 0.16 | | 0.63 | |
| | 500; all, in one run | 0.42 | 1.17 | 0.65 | | 1.8 | |

A changed GB thus costs 6.9 s. In a whole pool on three cores of another VM, `python -m drills.bench.saves --smaller 4 heavy` took 4.2 to 4.8. The target is 2.5, and [the journal](hashing-changed-pages.md#why-the-targets-are-missed) says why it is missed.

What has not changed costs the runner 0.27 s a GB to scan, and at a save costs each holder 0.19 to [read back](../docs/formats/copy-store.md#reading-back).
[Real programs'](ciphertext-on-holders.md) changed pages shrink to about 30% on the wire, and cost 6 s a GB in all for the largest, and 12 for eight small ones. A holder writes them whole, and keeps up to 2.25 times the state.

### Snapshots against files

`python -m drills.bench.snapshots`, with idle cores. The program's state is in memory, and under `files` it writes all of it when asked. Medians of three runs, with the worst in brackets.

| State; changed, MiB | Kind | Pause ms | Own saving ms | Delta MB | First copy MB | From its agent's death to running again, s |
|---|---|--:|--:|--:|--:|--:|
| 30; 5 | [Snapshot](../docs/formats/snapshot.md) | 50 (73) | | 5.3 | 40 | 0.39 (0.40) |
| | Files | 19 (28) | 37 | 5.3 | 31 | 0.30 (0.33) |
| 64; 5 | Snapshot | 61 (80) | | 5.4 | 75 | 0.40 (0.48) |
| | Files | 15 (17) | 53 | 5.3 | 67 | 0.26 (0.42) |
| 2,000; 150 | Snapshot | 211 (260) | | 159 | 2,098 | 5.7 (5.9) |
| | Files | 137 (165) | 1,356 | 159 | 2,096 | 3.0 (3.7) |

Under `files`, `python -m drills.bench.pause` gave 0.24 s for 50,000 small files, and 0.34 s for a new file of 2,000 MiB each time.
A first capture of 2,000 MiB touches new memory, and took 0.6 to 3 s. One that does not fit in memory also waits for the disk, which took 5 to 21 s at 200 MiB/s.

### Patterns of change

`python -m drills.bench.datapath --mib 2000 --tools`, in MB for one copy. The tools are rsync 3.5.0 with `-z --checksum`, and zstd 1.5.4 with `-1 --patch-from`. Holders write 0.8% more than is shown, for their hashes.

| Change | Sent | With no memory for XOR | rsync | zstd | A holder writes |
|---|--:|--:|--:|--:|--:|
| 3% of pages rewritten, under the same name or a new one | 63 | | 431 | 63 | 64 |
| 4 counters bumped in 20% of pages | 2.3 | 421 | 1,944 | 12 | 421 |
| A float64 stencil, 5 steps | 1,636 | 1,912 | 1,913 | 1,911 | 2,097 |
| SQLite, 1% of rows updated | 3.9 | 115 | 392 | | 725 |
| 100 bytes inserted, which shifts the rest | 1.7 | 4.2 | 0.37 | 0.24 | 2,098 |
| All rewritten with random bytes | 2,098 | | 2,098 | 2,097 | 2,098 |
| 50,000 files of 1 KiB, 1% rewritten | 0.54 | | 2.0 | 0.54 | 5.6 |

Restores from a local copy took 1 to 3 s. A VM whose host has no memory for XOR sends five to seven times as much (`python -m drills.bench.vms`).

### A state larger than the lent memory

`python -m drills.bench.large --jobs 2 --mb 4000 --random-mb 1500`, on a busy machine. Each job lived on the disk of a host that lent 2 GB. It was first saved after 36 s, paused for at most 2.5 s, and ran again, exactly, within 17 s of its host's death.

### Memory

`python -m drills.bench.footprint`, one run each. One process is both runner and holder, and 128 MiB of each figure is held pages.

| State | Peak anonymous MiB | Event loop at most late, ms |
|---|--:|--:|
| As many blocks as 8 GiB has (`--gib 8`) | 339 | 113 |
| 1 GiB and 249,000 small files, the limit (`--gib 1 --files 249000`) | 342 | 355 |

An agent also maps its jobs' large files and `data`. That takes no memory, but `top` counts it as resident.

## The simulator

### Results

**On the three campuses of the target pool that were run for a whole day, Tidepool loses 1.0 to 1.6% of jobs' time, and less than a checkpoint server.**
The other two were cut short, and so the whole pool's day is only an estimate: 1.7 to 1.9%, against the server's 1.9 to 2.1.
*Lost time* is 1 less a job's undisturbed run time over its time from eligible to finished. Nothing was tuned on these seeds. A small pool's day varies by 0.3 points or more.

| Lost time, % | Hours | Tidepool | The policy of 0.4.0 | Server with deltas |
|---|--:|--:|--:|--:|
| `target`, by campus: 1,400 hosts; 500; 270 | 24 | **1.00; 0.99; 1.64** | | 1.97; 1.45; 2.08 |
| 1,000 hosts; 750. Most of their class changes are missing. | 15; 20 | 1.91; 1.71 | | 2.58; 1.74, in 24 hours |
| `small-target`, three seeds | 24 | 2.42; **1.92; 2.24** | 2.47; 2.11; 3.07 | **2.00**; 2.35; 2.60 |
| `reference` | 11, spread over a day | 0.47 | | 0.48, in 24 hours |
| `reboot`: that, and the cost of one reboot | | 0.92 | | **0.81** |
| `small-full`, cut short at different times | 8 | 4.8 | 5.3 | 2.2, in 24 hours |
| `small-whole` | 24 | 14.2 | 15.4 | **2.1** |

In the target pool's hours that were run, jobs of 0.1, 0.5, 1.5, 3 and 8 GB lost 0.6, 1.0, 1.8, 2.6 and 5.6%, and the CPU classes 0.8 to 1.6.
One restore in 21,111 was stranded under churn, and 8 in 5,534 at class changes. With a backlog, `small-target` keeps 95% of its cores at useful work.
When a lab of 300 loses power, half of its jobs run again within 324 s, and over a tenth still wait for room after 40 minutes.

| Budget for writes, GB of 2³⁰ bytes | Lost, % | Written a day, GB of 10⁹: mean; worst host | Saves' age, h: mean; oldest |
|---|--:|--:|--:|
| 80, on `target` | | 88 | 2.0; 6.6 |
| 80, on `small-target` | 1.9 to 2.4 | 96; 172 | 2.0; 7.0 |
| 150 | 2.06 | 141; 241 | 0.9; 6.6 |
| 330 | 1.80 | 274; 529 | 0.6; 5.8 |

So the default budget is passed. [The journal](full-pool.md) has the causes, and what was run.

```sh
python -m drills.simulator.sweep out --variant target --by-campus --seed 9101 --policy tidepool --policy server_deltas
```

### How true it is

`python -m drills.simulator.truth --cores N FILE...` plays real [jobs that compute](#time-that-computing-jobs-lose) again. With the costs of 0.4.0 it predicted 2.14% where 2.22 and 2.42 were lost. That has not been repeated.
Today's CPU for each changed GB is 1.3 to 1.9 times too low, which added 0.01 points to the server's loss when corrected. It leaves out what a machine's own networking costs, which is [large behind a tunnel](target-pool.md).
A campus that is run alone gets no help from the others' slots, and keeps no replicas.

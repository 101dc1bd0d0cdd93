# The runs behind the figures, up to 0.3.0

Each run with its commit, its seed and what went wrong, as it was written down at the time. Faults that are called open here may
since have been fixed. [The manual](figures-before-0.5.0.md) has the summary.

## The promises

### On one machine

Real. Most `promises-*` scenarios keep ten jobs saving every second on 17 hosts in three campuses. All 25 ran once at commit 12b6cce with fresh seeds,
about six at a time, on a shared 32-core AMD EPYC VM at mean loads of 20 to 132.

They had 624 faults, 1,477 finished jobs and 371 restores. They tested 85,900 holders' claims and 43,053 segments of output against the disks, and read
finished jobs back 3,790 times. They met 701 saves held up in flight, 184 rotted shelves, 39 restores of a job with a damaged copy, 36 holds, 19 signalled jobs,
15 restores beside a [standby](standbys.md), 5 drafts saved after their runner's death, 15 drains, 7 restored backups and 18 starts on an old certificate.

**P1 to P4, the 5 s and the work at risk held in every run.** No job on a sound host was interrupted, and no link passed 94% of its budget. One job was held,
rightly, after every copy was wiped. **One run failed:** in `paced`, removed files were still on a broker's disk after 75 s.

Commit f636911 changes three lines, for that and for a holder's copy that outlived its job. Only four scenarios ran on it. That seed of `paced` passed, as did
`servers` and `mayhem`. **`rot` failed, with seed 6001:** one job of 95 was held, because an input had rotted on every broker. A user's uploads share their
common parts on each disk, so the scenario could destroy every copy. It [no longer can](checks-that-can-fail.md#the-input-that-rotted-on-three-brokers), and that seed passes.

| Scenario, at 12b6cce | Fault | Next submission | Slowest job's next save |
|---|---|--:|--:|
| `servers` | The leader killed, paused or powered off, 6 times | 1.0 to 2.3 s | 1.3 to 2.9 s |
| `servers`, `silent` | A controller killed, paused or powered off, 15 times | 0.6 s or less | 1.2 to 3.4 s |
| `vaults` | A vault killed or paused, or its broker's exit, 11 times | 1.0 s or less | 1.0 to 2.3 s |
| `large-campus` | The controller of 259 hosts killed, and later paused | 0.4 s or less | 1.3 s |
| | Its heir powered off 8 s after that pause ended | 0.4 s | 3.6 s |
| `one-broker` | A lone broker killed, 9 times with no other kill near; from its restart | 1.3 s or less | 1.6 s or less |
| `blackout` | Every server paused for 40 s; from their waking | 0.3 s | 1.1 s |
| | Every server killed; from their restart | 2.1 s | 5.4 s |
| `cut-off` | Each campus cut off for 30 s; for the other campuses | 0.4 to 2.3 s | 2.5 to 8.7 s |
| `deposed` | The leader cut off from the other brokers alone for 8 s, 7 times | 1.7 to 2.2 s | 4.6 to 13.9 s |

`hosts` fails hosts and labs in six ways, `mayhem` fails every kind of node at once, and `last-copy` takes a job's runner and holders together.

The simulation passed 6,000 fresh seeds at 12b6cce and 2,000 at f636911, half of them with `--upkeep`: 377 simulated pool hours. An [upgrade](../docs/administering.md#upgrading)
from 0.2.0 passed at 12b6cce. Each of the three rounds just before found faults, though no wrong answer, so more seeds may find more.
[The journal](history-checker.md#the-fifth-round) has every run, with those failures and their fixes.

### Under power loss

Real, `promises-power`, with 19 cuts in 300 s. Eight AMD EPYC VMs of two cores: three with a broker and a
controller, four with a lab each, and the client. A cut discards the writes that were not synced. The pool's machines were 8 ms
apart, behind caps of 100 Mbit/s that it had not been told of. Traffic is tunnelled and speeds vary, so the times are rough.

**P1 to P4 held in all three runs below, and every copy that was read verified. One run failed Progress, and two had long stalls whose
cause is not fixed.** The checks that read the brokers' disks need one machine, and did not run. Three jobs of each run have 64 to 128 MB
changed in place. Saves are timed on the small jobs, and a restart includes the player's.

| Commit, seed | b6ad3a5, 934615 | aa4532e, 934615 | 12b6cce, 256022 |
|---|--:|--:|--:|
| The checker | Passed | **Failed Progress** | Passed |
| Jobs finished; restores; copies read | 52; 76; 780 | **47 of 48**; 70; 873 | 53; 78; 834 |
| A broker and a controller cut, 6 times: next submission | 0.3 to 1.4 s | 0.5 to 1.4 s | 0.4 to 1.4 s |
| The same: the slowest job's next save | 2.9 to 4.4 s four times; **5.6 and 14.6 s** | 2.1 and 4.2 s; **7.1, 14.2, 16.9 and 27.3 s** | 2.8 to 5.0 s |
| Every server cut, once: submission; slowest save, from their restart | 3.1 s; 4.9 s | 3.5 s; 5.6 s | 3.7 s; 5.1 s |
| Every machine cut within a second, 6 times: the same | 2.5 to 3.1 s; 5.5 to 7.1 s | 3.1 to 4.6 s; 6.1 to 7.6 s | 3.6 to 4.7 s; 6.4 to 8.2 s |

The other cuts were of one lab, four times, and of every lab, twice.

- **The stalls.** The checker then held only one server's death to the 5 s, so it passed them. A large copy between campuses books up to a
  whole uplink, and makes way for no save. If the controller that ordered it dies or hands over, the booking stays for up to 14 s,
  even on an idle link. The 14.2 and 16.9 s were traced to that. The 27.3 s fits it, and its last 11 s followed a cut of every machine.
  The 14.6 s looks the same, but left no logs. 12b6cce has the fault too.
- **The unfinished job** was running and saving when the run ended. Its first save, of 121 MB, took 22 s behind the caps, and a cut came about
  every 16 s. It saved nothing until the cuts were over, and then had too little time. **A job that cannot finish a first save between faults makes no progress.**

One of the six cuts of every machine was followed by another while it was starting, and has no times of its own.
At 3f79cb0, as a control, the hosts' syncs were
made to do nothing, and the checker found 44 of 44 claimed copies missing. These cuts never tear a 4 KiB block, and any sync keeps
all earlier renames, so a missing sync of a directory is left to the store's own tests.

## Drills on one machine

Real runs of commit 15a69b8 with capped links, on 32 AMD EPYC cores: one run of each, alone on the machine, except that `stampede`
shared it with three other drills. Every answer was right, and no job was stranded or taken from a host under no fault.

| | `baseline` | `storm` | `power-off-short` | `stampede` |
|---|---|---|---|---|
| Seed | 247678 | 76421 | 886390 | 976166 |
| Lost time | 4.7% | 3.7% | 17.9% | 38.8% |
| Simulated, and its error | 5.3% (+13%) | 1.8% (**-51%**) | 14.4% (-19.5%) | 32.9% (-15%) |
| Restores | 16 | 9 | 102 | 200 |
| Running again after a power-off, median: real; simulated | 2.7 s; 3.0 s | 2.9 s; 3.1 s | 49 s; 44 s | 40 s; 39 s |
| The slowest restore | 21 s | 3.5 s | 125 s | 137 s |
| Goodput: real; simulated | | | 74.7%; 74.2% | |
| Uplinks, MB a kept job hour: real; simulated | 370; 312 | 1.7; 1.3 | 10.7; 7.6 | |
| Busiest link, of its budget | 91% | 89% | 90% | 88% |
| Seconds with no idle CPU | 0 | 3 | 14 | 108 |
| Lost time when four drills shared the machine | 11.6% | 13.5% | 31.5% | as above |

These jobs last two to six minutes, so each second lost weighs far more than in a job of hours. Restores wait for a slot in
`power-off-short`, and for the six peers' links in `stampede`. The simulator was given the standard job's costs from a run other than
the one that it predicts. It has no model of CPU, so run large drills one at a time.

`python -m drills.incidents DIR` says why a run's jobs were stranded, restarted or kept waiting, and what each restore of over 5 s met.
[The journal](simulator-against-real-runs.md) has every run, later ones, three that were stopped early and an older commit's
one stranding included, and where the simulator falls short.

## The hour

All 4,418 jobs were read and right, and the run passed [the history checker](../docs/drills.md#the-history-checker). It missed three targets,
in bold: the tail of restores, the servers' peaks of CPU, and one uplink's budget as its broker returned.

`hour.toml` has the reference pool's 4,000 hosts, as real agents, and keeps 2,000 sandboxed jobs of 32 MB running, with ten times its
churn and a tenth of its link rates. Timeouts are at their defaults. It ran [on many machines](../drills/README.md#on-many-machines): 80 AMD EPYC VMs
with 239 cores, of which each broker had four. Their traffic is tunnelled and their speeds vary.

- Each lab had a machine, capped at its link; the lab of 300 that loses power had three, with a third each. Hosts' links were not capped.
- Campuses were 6 to 30 ms apart. Each *pair* was capped at the smaller uplink, so only the product kept a campus within its own.
- The leader and that lab were frozen, and lost their network and their power within 1.7 s. Other hosts' power-offs were only freezes.
- The client and its witness, on the biggest campus, add about 200 requests a second, and four submissions. Their bytes are not counted.

| Real, one run of 5b18753, seed 808898, 69 minutes | Result | Target |
|---|---|---|
| Lost time; by job, the median and p99 | 0.97%; 0.57% and 10.5% | |
| Saves; restores; stranded | 399,318; 2,199; 8, each until a host returned | |
| From a job's end until its output and results were checked, with waves of 8 ends a second | Median 1.4 s, p99 8.4 s | |
| 300 hosts lose power, to running again | 54 jobs, median 3.1 s, p99 6.4 s | 8 s at p99 |
| 420 hosts are killed at once, and 100 paused | 213 jobs, median 0.8 s, p99 121 s; 6 stranded | |
| A tenth of the labs lose 60% of their hosts | 122 jobs, median 3.4 s, p99 11.8 s | |
| One host loses power | 997 jobs, median 3.0 s, p99 **28 s** | 5 s at p99 |
| The same, without the 16 that met a server's death, the servers' pause or their campus's cut | p99 **7.0 s** | 5 s at p99 |
| The leader loses power in the storm: the witness's next submission; the first save; the slowest sentinel's | 2.1 s; 2.3 s; 3.6 s | 5 s |
| The biggest campus's controller is killed: the same | 0.4 s; 0.5 s; 3.1 s | 5 s |
| The servers pause for 40 s: the same, from their waking | 1.1 s; 0.3 s; 8.4 s | |
| A campus is cut off for 3 minutes: the same, for the others | 0.5 s; 0.3 s; 1.2 s | |
| Jobs interrupted by a server's fault or a campus's cut; elections that no fault caused | 0; 0 | 0 |
| Uplinks: all bytes; the busiest 10 s, of its budget; the same, on the other five | 8.2 GB; **113%**; 86% | 100% |
| A broker: mean share of a core; its busiest 5 s; most memory | 8 to 27%; 61%; 289 MB | 70% |
| Its vault | 30 to 32%; **118%**; 889 MB | 70% |
| Its etcd member | 13 to 24%; 38%; 156 MB | 70% |
| A controller | 5 to 25%; **90%**; 279 MB | 70% |
| The checker: copies read; holders' claims tested | 90,159; 38,102 | |

That uplink passed its budget only as its broker rejoined the ledger, which is [not paced](../docs/scheduling.md#the-vaults-share-of-an-uplink), so the checker excuses it.
Each vault was above 70% of a core for 1 to 2% of the time, mostly while jobs ended or one caught up. Two controllers passed it once each,
as the cut-off campus left or returned. The checks that read brokers' disks need one machine, and did not run.
[The journal](the-hour.md) has the earlier runs, which failed, the rehearsals, and the causes of the misses.

## The control plane

The machine is a 32-core AMD EPYC VM (Zen 3, where that was recorded) with Python 3.11.7 and etcd 3.4.23. It ran only these benchmarks, but its host had other tenants, and runs differ by
about 15%. A *starved* VM is one whose cores often waited for that host. Links are loopback, and a sync takes 0.2 to 0.3 ms. Python had its bytecode compiled, as after
`pip install`. Times are the runs' medians, and a figure in brackets is the worst of all runs unless it says otherwise.

### Beside HTCondor (real)

`python -m drills.bench.waits start submissions arrays`, at 0544401: three rounds, taking turns with HTCondor 23.9.6, and three on a starved VM.
HTCondor had 8 hosts and no sandbox, and was tuned: a 20 s lease and a negotiator every 2 s.

| Measure | Target | Tidepool | HTCondor | Tidepool, starved |
|---|---|---|---|---|
| Submissions a second from one client, 1 broker | 1,000: **missed twice** | 1,018, 946, 863 | 255, 229, 200 | 904, 642, 328 |
| The same, 3 brokers | 1,000: **miss** | 124, 123, 150 | As above, on one disk: **faster** | 145, 114, 50 |
| From 48 clients, 1 broker | 3,000: **missed twice** | 3,030, 2,462, 2,499 | 168 to 172, from 6 commands | 2,741, 2,287, 1,582 |
| Their p99, ms | 50 | 27, 31, 31 | | 29, 35, **58** |
| From 48 clients, 3 brokers | 3,000: **miss** | 1,898, 1,808, 1,956 | | 2,285, 2,254, 669 |
| Their p99, ms | 50: **miss** | 58, 58, 50.1 | | 51, 57, 133 |
| `submit_many`, 1 broker | | 14,600 to 17,700 | | 10,100 to 15,000 |
| The same, 3 brokers | | 3,500 to 4,000 | | 1,800 to 4,800 |
| Submit to running, 1 broker, ms | 250 | 69 to 89 (120) | 600 to 2,200, beside 0bfccf3 | 73 to 101 (180) |
| The same, 3 brokers | 250 | 92 to 97 (186) | Untuned: 140 to 160, or 18 s just after a job | 86 to 189 (**320**) |
| `submit --array 100000`, whole command, s | 0.5 | 0.14 to 0.18 (0.22) | 4.0 to 4.2 for 10,000 | 0.13 to 0.21 (0.27) |
| `status` with 1,000,000 queued, whole command, s | 0.25 | 0.15 to 0.18 (0.21) | 0.30 to 0.35 with 10,000 | 0.12 to 0.20 (0.21) |
| The same for one job of an array | | 0.14 to 0.19 (0.21) | 0.04: **faster** | 0.12 to 0.21 (0.22) |

The journal has [0.2.0's figures from the same rounds](control-plane-scale.md#beside-020), and
[the comparison with the tag `baseline`](control-plane-scale.md#beside-the-baseline-on-a-quiet-machine).

### Faults (real)

`python -m drills.bench.waits TRIAL`. `kill` ran in the rounds above, and `silence` and `failover` beside it in the starved ones. The rest are three runs
at 0bfccf3, beside HTCondor's, and one at 8c26920. A restored job has 64 MiB of state, and counts as running once it has checked it.

| Trial | Measure | Target | Tidepool | HTCondor, tuned (9 each) |
|---|---|---|---|---|
| `kill` | Killed agent to running again (7 a run) | 0.5 s | 0.34, 0.39, 0.33 s (0.49) | 23 to 27 s |
| | The same, starved | 0.5 s: **missed twice** | 0.63, 0.50, 0.67 s (0.87) | |
| `silence` | Silent host to running again, on trial or for good (7 a run) | 5 s at p99 | 2.8 to 3.1 s (3.7) | 19 to 27 s |
| `pause` | Cost of a host's 40 s pause, with 2.6 s and 11.6 s unsaved | Unsaved work, a restore, and 5 s | 5.4 to 5.8 s; 14.2 to 14.7 s | Restarted |
| `outage` | All servers paused for 40 s, 4 jobs | None interrupted | None; saving within 1.0 s | All interrupted |
| `failover` | Leader killed: gap in submissions; in a job's saves (4 a run) | 5 s | 0.9 to 1.2 s (2.4); 1.6 to 1.9 s (2.8) | |
| | Controller killed: the same | 5 s | 0.07 to 0.11 s (0.17); 1.2 to 1.4 s (1.8) | |
| `newcomer` | A newcomer behind 100,000 jobs (7 a run) | One of the next 10 slots | The next 26 times, the second twice | |

For a checkpoint of 64 MiB, HTCondor (2 hosts) paused a job for 0.27 to 0.37 s, and sent 67.5 MB.

### Failover with a long queue (real)

`python -m drills.bench.brokers failover --jobs 1000000` first submits a million separate jobs. One run at 8c26920, at a load of 4. The target is 5 s.

| Fault | Gap in submissions (5 each) |
|---|---|
| Leader killed | 3.2 s (3.6) |
| Leader paused | 3.7 s (4.0) |

### The vault's traffic (emulated)

`python -m drills.bench.traffic --seconds 25 --imitators 10` gives three real brokers the peak of [the hour](#the-hour). 2,000 imitated jobs upload output with
each save. Each that ends has 65 segments of it, and 200 kB of results. A user checks them, and submits another job with 2 MB of new inputs.
Three rounds, taking turns. Brackets hold the p99.

| Measure | 0.2.0 (4dd07d3), three runs | 8c26920, runs 1 and 3 | 8c26920, run 2 |
|---|---|---|---|
| Of 90 saves, 8 ends and 200 polls a second | 72 to 75; 4.8 to 5.1; 84 | 84 to 89; 7.9; 200 | **78; 5.5;** 200 |
| `status`, s | 0.38 to 0.40 (0.76) | 0.018 (0.04) | 0.032 (0.21) |
| A host's upload of output | 0.03 to 1.9 (6.1) | 0.04 (0.20) | 0.29 (5.6) |
| A job's exit to `succeeded` | 5.4 to 6.0 (24) | 0.30 (0.88) | 1.4 (17) |
| Reading its output | 0.62 to 0.66 (1.2) | 0.05 (0.21) | 0.25 (1.5) |
| Fetching its results | 2.9 to 3.2 (8.5) | 0.05 (0.27) | 0.39 (3.7) |
| Submitting with inputs | 12 to 19 (40) | 0.37 (1.9) | 4.1 (19) |
| Share of a core: the leader; its vault | 104%, as one process | 46%; **83%** | 48%; **73%** |
| The other brokers' vaults; the busiest etcd | 49 to 59%; 18% | 56 to **76%**; 48% | 59 to 64%; 44% |

No run had an election or restarted a job. In run 2 the VM's cores waited longest for their host, which may be why it fell behind.
There is little in hand: with `--times 1.5` (d658bb8, one run, etcd held to two cores), 10.9 of 12 jobs a second ended and submitting took 7 s, while `status` stayed at 0.01 s.

### Large pools (emulated)

`python -m drills.bench.emulated --hosts N [TRIAL...]` runs three real brokers and six real controllers. The hosts are imitated: each
has the product's core and its own TLS connections, but jobs print nothing and a transfer is only a wait, so **the vault is idle**.
The biggest campus has 35% of the hosts. Half the hosts run a job that saves every 30 to 90 s, and 1,000,000 jobs are queued in arrays. All at 8c26920.

| `steady` | 200 hosts | 4,000 hosts | 20,000 hosts, three runs | Target |
|---|---|---|---|---|
| Biggest campus's controller, share of a core | 3% | 16% | **76%**, 69%, 64% | 70%: **missed once** |
| Leading broker; its etcd member | 5%; 6% | 7%; 15% | 20 to 26%; 28 to 45% | 70% |
| All controllers' CPU for each host, µs/s | 433 | 132 | 192, 110, 112 | Flat |
| Memory of that controller; of the leader, MiB | 44; 59 | 140; 71 | 665 to 972; 113 to 154 | |
| Saves a second meanwhile | 2 | 37 | 175 to 272 | |

| Trial, 20,000 hosts, three runs | Measure | Result | Target |
|---|---|---|---|
| `answers` | Submit to running, of which 0.15 s is imitated | 0.18 to 0.20 s (0.24) | 0.25 s |
| | A status call, p99 | 31 to 50 ms | |
| `silence` | 300 hosts go silent, to their jobs running again | 2.8 to 2.9 s (3.4) | 8 s at p99 |
| `leader` | The leading broker is killed: first save; gap in submissions | 2.8 to 3.8 s; 2.7 to 2.9 s | 5 s |
| `controller` | That of 7,000 hosts is killed: the same | 1.6 to 2.5 s; 0.1 to 0.4 s | 5 s |
| | Its last host is back | 10.4 to 10.8 s | |

No job was interrupted or needlessly started, nor by `outage`, a 40 s pause of all servers, with 4,000 hosts.

**20,000 hosts need the whole machine.** On a starved VM, none of three runs at 63299f5 finished. In two, some job had not saved after 300 s, and the third
ran out of time. At 0544401 `steady` passed in one run on a Zen 5 VM, at a load of 13 to 36, with the busiest controller at 53%.

`month` finishes 90,000 jobs on 4,000 hosts in about 60 s (4b96f2b, three runs). The first half added 23 MiB to the leader, 12 to 13 to a controller and
153 to 156 to etcd. The second added **6 to 8, 3, and 148 to 161**, where the target is no growth.

### Every command and call (emulated)

`python -m drills.bench.emulated --hosts N month calls` times each call once, on such a pool after its month. They are every method of the client, and so the
API's routes, and the commands that ask something of a pool. Their user has many finished jobs and a finished array, in numbers
drawn afresh for each run. The last column is that Zen 5 run, with no `month`.

| Seconds | 200 hosts, three runs at 63299f5 | 4,000 hosts, three runs at 4b96f2b | 20,000 hosts, at 0544401 |
|---|---|---|---|
| The user's single jobs; the array | 145 to 166; 120 to 196 | 2,602 to 3,561; 2,489 to 3,807 | 19,546; 10,335 |
| **42 whole commands:** median | 0.17 to 0.24 | 0.15 to 0.19 | 0.15 |
| How many took over 0.25 s | 7, 3, 16 | 9, 7, 10 | 13 |
| `backup take`, the slowest | 0.64 to 0.88 | 1.3 to 1.8 | 2.4 |
| `backup verify` | 0.53 to 0.78 | 0.78 to 0.97 | 1.1 |
| `submit` with 100 new files of 20 kB | 0.29 to 0.70 | 0.38 to 0.61 | Under 0.47 |
| `logs ARRAY` | Under 0.30 | 0.47 to 0.57 | 0.99 |
| `status ARRAY --tasks --json` | 0.19 to 0.30 | 0.36 to 0.41 | 0.95 |
| `hosts` | Under 0.30 | 0.27 to 0.35 | 0.99 |
| The slowest other | 0.32 | 0.34 | 0.68 |
| **46 methods and routes:** median | 0.007 to 0.015 | 0.008 to 0.011 | 0.012 |
| `submit_many`, of as many as the single jobs | 0.03 to 0.07 | 0.72 to 0.93 | 4.7 |
| The slowest other | 0.22, an upload | 0.17, an upload | 0.62, listing the hosts |

Imitated jobs have no output or results. For 300 real jobs that do (`waits sweep`, 4b96f2b, three runs), `logs` took 0.83 to 0.85 s, `history` 0.14 to 0.21 s
and `fetch` 1.4 s. Commands that set up, restore or look after one machine are not timed here, apart from `site join`.

### Misses and their causes

| Miss | Cause |
|---|---|
| Submissions from one client, one broker | A request takes about 1 ms, spread over HTTP at both ends and the sync. |
| The same, three brokers | A commit is two etcd writes in a row, of about 3 ms each, most of it inside etcd. Even one would stop near 300 a second. Arrays and `submit_many` avoid the cost. |
| Many clients | One Python process serves every request, in about 0.3 ms, with a flat profile. |
| A starved VM | Not traced, but 0.2.0 slowed too, in the round in which it was starved worst. |
| A vault above 70% of a core | Over half is HTTP and TLS, for many small requests, and the leader's vault also serves the users. |
| Controllers above 70%, in one run | Heartbeats take about 65%. In that run three smaller controllers were at 69 to 77% too; why was not traced. |
| Finished jobs | Each keeps 200 to 350 bytes in the leader until its owner removes it. etcd keeps its last 15,000 writes or so in memory, and in such a rush they are large. |

HTCondor is faster for a lone client of a replicated pool, and for any short command, since over four fifths of one is starting Python and importing.
The journal has [what a call costs](cost-of-a-call.md), and [the runs of earlier designs](control-plane-scale.md).

## On an owner's machine

All are real, from `python -m drills.bench.COMMAND`, on a shared 32-core AMD EPYC virtual machine under a load
of 19 to 45, without cgroups. Ranges are over runs.

| `COMMAND` | Commit | Measure | Result | Target |
|---|---|---|---|---|
| `owners reclaim` (3 runs of 7) | 9a85520 | From starting `host reclaim` to the job killed | Median 24 to 25 ms, worst 30 | 0.1 s |
| | | The same with every core busy | Median 25 to 30 ms, worst 44 | 0.1 s |
| | | To its 1 GiB freed | Median 0.19 to 0.22 s, worst 0.24 | 2 s |
| | | The same with every core busy | Median 0.24 to 0.28 s, worst 0.31 | 2 s |
| `waits idle` (3 runs at once) | 9a85520 | Idle agent, fresh | 45 MiB, 28 of them private; 0.10 to 0.15% of a core | 60 MiB; 0.5% |
| | | After running and holding jobs | 58.1 to 58.5 MiB, 38 of them private; 0.10 to 0.20% of a core | 60 MiB; 0.5% |
| `owners writes` (1 run) | fa4ca2e | Written by two hosts that allow 100 MB, before their job left | 90 and 94 MB | |
| `owners network` (1 run) | fa4ca2e | With a limit of 4 MB/s: 64 MB of inputs; a first save, to both holders | 4.1 MB/s; 1.9 MB/s | |

The 60 MiB has little in hand: [two of four earlier runs](owners.md#earlier-figures) passed it by up to 0.2.
An agent that still holds a copy is about 12 MiB larger, as the libraries that saves need stay in memory. HTCondor's agent,
at about 30 MiB, is smaller. Under the service's low CPU weight, a reclaim on a busy machine has not been timed.

`python -m drills.bench.soak run FOLDER` keeps 400 agents busy for two hours, and reports any growth in memory, files,
threads and disk. A run of 0.2.0 (4dd07d3), under a load of 7 to 184, finished with all 3,713 jobs right, after 18,602 saves and 185 restores.
**Memory was level only from minute 80.** Until then an agent's heap rose from 40 MiB to 42, and a controller's from 46 to 47.

| Between its last two half-hours | An agent | The broker | A controller |
|---|--:|--:|--:|
| Heap, MiB | 42.1 to 42.3 | 107.7 to 106.2 | 46.9 to 46.8 |
| Data on disk, MiB | 0.57 to 0.58 | 5.28 to 5.27 | 0.04 to 0.04 |

Logs still grow, by about 4 kB an hour on an agent. [The journal](owners.md#the-soak) has what an earlier one found.

## Virtual machines

`python -m drills.bench.vms` runs `xz -8` and a Python script with no checkpoint code, each in a VM with 2 GB of memory
and 6 GB of disk, through five host losses and a 40 s pause of the host. It compares their output and results with
those of undisturbed twins. These are real runs with emulated guests, at commit e54372b, on a 32-core AMD EPYC VM with QEMU 7.2.
Three ran at once, on 8 cores each and one disk. Every output and result was identical, and none of 186 pauses passed 400 ms.

| Each of the three runs | `xz -8` on 32 MB of text | The script, changing 200 KB a second |
|---|---|---|
| Memory and disk in use, median (most) | 330 to 333 MB (487) | 527 to 528 MB (548) |
| Pause, from stopping the guest until it runs: median | 100, 112, 128 ms | 90, 83, 90 ms |
| The worst pause | 312, 181, 216 ms | 172, 160, 317 ms |
| The worst first pause after a start or a restore | 153, 181, 214 ms | 155, 160, 163 ms |
| First copy on the wire, median | 140, 147, 138 MB | 417, 417, 426 MB |
| Delta after 11 s on the wire: median (largest) | 19, 19, 19 MB (31) | 2.1, 2.1, 2.1 MB (129, while it made its data) |
| From a fault until it runs elsewhere: median (worst) | 1.8, 0.8, 1.3 s (6.8) | 3.3, 4.8, 9.2 s (17) |

That last row depends on where the holders are. The drill has four jobs on six hosts of one slot, so a job's holders may all be busy, and
its checkpoint is then first fetched over a 1 Gbit/s link. The script alone in that pool ran again 0.4 to 0.9 s after each of five
losses (2 cores, a load of 40). Among three other guests it was fetched in each of five restores, which took 3.4 to 7.5 s (2 cores, a load of 60).

The [simulator's](figures-before-0.5.0.md#results) reference pool assumes 3,000 MB for a first copy, and after 11 s deltas of 3 MB for 45% of jobs,
21 MB for 30% and 600 MB for 25%. So these guests match its two lighter classes, and nothing here tests its heaviest.

**A busy host misses 400 ms**, because the guest is stopped and continued at idle priority. In a fourth run, at 1b3c3dd with 45 busy threads
on 32 cores, the results were identical but 5 of 69 pauses were longer, the worst 709 ms. A short trial before e54372b had one of 2.9 s,
probably waiting for a disk that other work kept busy.

## Local pools

Single runs on a shared 32-core AMD EPYC virtual machine:

| Command | Commit | Result |
|---|---|---|
| `scripts/demo`, held to 2 cores, as an ordinary user of a bare Debian 12 | 97700cb | 39 s with its installs. The demo takes 19 s, of which 2.5 s to start the pool. |
| `scripts/test`, likewise | 97700cb | 14 minutes |
| `local up DIR --brokers 3`, held to 2 cores | 2f00a73 | 6 s |
| `local up DIR --campuses 4 --labs 10 --hosts-per-lab 10` | 2f1ba3b | 17 s, and 9 s to start again; 13.5 MB (PSS) for each idle host |
| `local up DIR --campuses 4 --labs 20 --hosts-per-lab 25`, held to 12 cores | 55e5221 | 67 s |

## The web page

With 4,000 hosts and 3,005 running jobs in a seeded core, by `python -m tests.web.measure` at 3334058, on 2 cores of a shared
AMD EPYC VM.

| Work | CPU time | Size |
|---|---|---|
| The leader's survey of hosts and jobs, at most once in 2 s however many watch | 8.6 ms | |
| Building one answer for the pool view | 0.04 ms | 15 kB |
| Building one scrape's metrics | 0.8 ms | 12 kB |
| One refresh, on Chromium's main thread | 13 ms | |

## Upgrades

`python -m drills.upgrade --old COMMIT` upgrades a real local pool of 12 hosts, under 5 long jobs and a stream of short ones.
One run of each, with three brokers, on 4 cores of a busy AMD EPYC VM. Every answer was right.

| From | To | Verdict | From a stop until every long job had saved again |
|---|---|---|---|
| 0.2.0 (4dd07d3) | 9a85520 | Passed | 2.9 to 4.2 s |
| 0.1.0 (e820cf2) | 9a85520 | **Failed** | 2.1 to 4.6 s |

That one failed because a broker of 0.1.0 logs a traceback for a write that reaches it while it is stopping. The write is
repeated elsewhere. [Other runs](looking-after.md#earlier-upgrades) took up to 6.6 s, and once 17 s.

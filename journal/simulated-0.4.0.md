# The simulator's results for 0.4.0

These had that release's policy, and costs that have [since been fitted again](target-pool.md).

## Results

**Tidepool is level with a checkpoint server on each campus, and misses every target for lost time.** It does better when labs lose power, and worse after a reboot of every host,
under a backlog, and with every core lent. All are simulated, at 68f05a2 and on seeds 7401 to 7403, on which nothing was tuned. *Lost time* is 1 less a job's undisturbed run time over its
time from eligible to finished. Holders then read their copies back every 25 minutes, and now do at every save. The sweep took 47 core hours, on 25 machines of 8 cores (AMD EPYC), and no slice failed.

```sh
python -m drills.simulator.sweep out --seed 7401 --seed 7402 --seed 7403 --policy tidepool --policy server_deltas --policy campus --variant reference
python -m drills.simulator.floors
```

| Lost time, % | Hours | Tidepool (by seed) | Server with deltas | Classic on campus | Target | Floor |
|---|--:|--:|--:|--:|--:|--:|
| Reference | 498 of 504 | **0.52** (0.52 to 0.53) | 0.54 | 0.97 | 0.25 | 0.40 |
| *Ragged* | 72 | 0.51 (0.49 to 0.52) | **0.50** | 0.97 | 0.25 | 0.40 |
| *Programs* | 216 | **1.06** (1.04 to 1.07) | 1.09 | 1.37 | 1.0 | 0.94 |
| *Thin* | 72 | **0.88** (0.86 to 0.89) | 0.91 | 1.74 | 0.45 | 0.47 |
| *Reboot* | 72 | 1.09 (1.04 to 1.12) | **0.87** | 1.45 | 0.6 | 0.61 |
| *Full* | 72 | 2.36 (2.20 to 2.45) | **1.74** | 2.36 | 1.5 | |
| The hours of *Three labs*' power-offs | 48 | **0.75** (0.72 to 0.77) | 0.97 | | | |
| `small` | 108 | 0.53 (0.50 to 0.55) | 0.53 | | | |
| `small-whole-14` | 72 | 7.7 (6.9 to 8.7) | **2.9** | | 0.8 | 1.3 |
| `small-whole` | 36 | 20 (19 to 22) | **2.9** | | 0.8 | 1.3 |

A *floor* is the least that periodic captures can lose at these costs, with even links and endless memory. *Reboot*'s adds its three minutes.

| Where it goes, points | Own saving | Pauses | CPU | Write-back | Redone | Restores | Waiting to resume | GB a host a day |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Reference | 0.01 | 0.14 | 0.10 | | 0.19 | 0.02 | 0.01 | 128 |
| The same, with the server | 0.01 | 0.13 | 0.04 | | 0.18 | 0.12 | | 0 |
| *Programs* | 0.39 | 0.08 | 0.07 | | 0.41 | 0.02 | 0.01 | 115 |
| *Thin* | 0.01 | 0.12 | 0.11 | | 0.42 | 0.09 | 0.04 | 89 |
| *Reboot* | 0.01 | 0.14 | 0.10 | | 0.47 | 0.04 | 0.27 | 129 |
| *Full* | 0.01 | 0.14 | 0.18 | | 0.28 | 0.11 | 0.76 | 213 |
| `small-whole-14` | 0.01 | 0.11 | 1.10 | | 5.93 | 0.14 | 0.31 | 259 |
| `small-whole` | | 0.05 | 0.59 | 9.08 | 10.43 | 0.14 | 0.35 | 8,261 |

Hosts' own pauses, starts and ends add 0.06 to 0.09 to each. A further 0.8 points of *Full* are in none of these parts, which leave out new jobs' waits once they are eligible.

- **Reference.** A restore needs no fetch, but holders with jobs pay in CPU for what the server's own machine does free.
- ***Reboot.*** Drafts are lost with every host's memory, and large jobs' saves are 20 minutes apart.
- **Every core lent.** The budget for writes and a lack of memory for drafts leave hours between large jobs' saves. With 12 GB lent, a fourth directory of 3 GB also stalls on the disk.

| Measure | Result | Target |
|---|---|---|
| Written a host a day: the reference pool's mean; the worst host, in the unsliced runs of `small` | 128 GB; 328 GB | 150; 330 |
| Lost by the worst 1% of jobs of 2-4, 4-12 and 12-30 h, in those runs | **3.3%**; 1.8%; 1.7% | 2% |
| The same for jobs of 2-4 h: reference; *Full* | **At least 3.0%; at least 27%** | 2%; 20% |
| *Full*: the wait of a job displaced at 18:00, median | **25.5 min**; 45 with the server | 25 min |
| *Three labs*, 24 power-offs: running again with a copy in reach, median; p99 | **16 s; 377 s** | 10 s; 120 s |
| The same: two labs again, p95; stranded | 4.8 min; 27 of 3,386 | 5 min |
| With their shared power declared: stranded; running again; two labs again | None of 3,365; 10 s, **383 s**; 4.0 min | None; as above |
| *Blackout*: running again within 5 minutes | At most 222 of 1,557, with uplinks 31% used | What half of the idle budget covers |
| Stranded, reference: under churn; by class changes | 3 of 50,002; **41 of 22,340** | 1 in 10,000; 1 in 1,000 |
| The busiest link in any 10 s, of its budget | 97% | 100% |
| Goodput on *Full*; the widest gap of a campus from the reference pool's busy share | 98.3%; **17 points** | 95%; 15 |

What favours Tidepool in these figures:

- Only its runs are [sliced](../docs/simulator.md#speed): into 8 or 9 hours for the reference pool, down to 2 or 3 for *Full*. So no controller ran for a week, and the slowest jobs drop out of the worst 1%.
- A slice begins with no record of writes, so hosts are seldom slowed for them. Its fast start also leaves more replicas than a long run has: two to three times as many,
  in a pool of 150 hosts on thin uplinks. So *Blackout*'s count is an upper bound, and *Full*'s figures are hopeful.
- It spends more CPU than the server, so it gains more from the low price of CPU on a spare core. The baselines were tuned on cheaper costs than these, and not again for *Full*.

## How true it is

`python -m drills.simulator.truth --cores N FILE...` plays the [jobs that compute](figures-before-0.5.0.md#time-that-computing-jobs-lose) again. These are the means of three runs on separate machines,
made after the costs were set. **It meets the aim of 20%, or 0.1 points, in 4 rows of 12, and is too hopeful in all but one.**

| Real; simulated | Cores | Expected lost time, % | Age of the checkpoint, s | The agent's CPU, % of a core | Close |
|---|--:|--:|--:|--:|---|
| 32 MiB, mapped | 2 | 0.70; 0.54 | 100; 87 | 0.5; 0.4 | |
| The same | 1 | 1.31; 0.65 | 108; 65 | 0.5; 0.3 | |
| 1.3 s to save itself | 2 | 1.48; 1.07 | 218; 209 | 0.4; 0.4 | |
| 5 s | 2 | 1.91; 1.56 | 360; 353 | 0.4; 0.3 | Yes |
| 5 s, in the background ¹ | 2 | 0.33; 0.56 | 113; 91 | 0.5; 0.4 | |
| Exit 85 | 2 | 2.06; 1.86 | 411; 389 | 0.4; 0.5 | Yes |
| 2,000 MiB: light | 4 | 0.57; 0.51 | 78; 61 | 6.2; 4.5 | Yes |
| Medium | 4 | 0.74; 0.71 | 110; 109 | 7.0; 7.2 | Yes |
| Heavy | 4 | 1.01; 0.80 | 202; 185 | 7.2; 5.0 | |
| Those three, with every core lent | 2 | 12.4 to 13.5; 3.6 to 4.2 | 137 to 473; 179 to 572 | 7.9; 5.9 | |

¹ It first gave 1.66, and its model was corrected after these runs. One of the real runs outside the pool was disturbed, which lowers the real figure.

The rows on four cores are those that the reference pool is made of. **With every core lent the simulator is three times too hopeful,** so its figures for *Whole* are no forecast, for Tidepool or the baselines.
It has no model of the machines' own networking or of stolen time, which alone was 3 to 6% of a core there.

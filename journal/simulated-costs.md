# Charging the simulator for what a save costs

## The problem

The simulator gave CPU, disk time and programs' own saving away free, and reported 0.35% where real jobs that compute lost 1.6 to 97%.
Everybody tunes on it, so it had to imitate the new host, and to charge the baselines alike.

## The costs

Each is a rate times the whole state, the changed pages, or the 64 KiB blocks that those lie in. For scattered pages that is
1 - (1 - f)^16 of the state, so a job that changes 3% of its pages has 39% of its blocks hashed.

| CPU s a GiB | First taken from one machine of 32 cores | On machines of four cores, as charged |
|---|--:|--:|
| The pass over the state | 0.06 | 0.18 |
| Copying changed blocks; hashing them | 0.08; 0.27 | 0.105; 0.47 |
| New memory for a first capture | 0.9 | 1.75 |
| A holder's check of changed blocks | 1.15 | 1.65 |
| A holder's taking of what arrives | 0 | 5.5 |
| TLS, each end | 1.52 | Not measured again |

The right column is fitted to `experiments.one_pass` and `drills.bench.holders`, one run each. The holder's two rates come from its first copy and its
medium save, and then give its save of 419 MB as 5.7 s, against 5.9 measured. The pause of a 3 GB job went from 0.06 to 0.15 s. That alone puts
the floor of the reference pool above 0.3%.

- **Who pays for CPU.** All of it is lost where jobs fill every core. Elsewhere 5% is, which is what three large jobs lost beyond their pauses, over their agents' CPU time.
  Charging at the end of each piece of work, by pushing back the job's clock, needs no event of its own.
- **Write-back.** One figure fits all three classes of 0.3.0's runs: at 120 bytes written for each changed, a light job writes 2.7 TB a day (2.8 measured),
  a medium one loses 17% (15%), and a heavy one 97.5% (97%). It is that kernel's, and one with small pages would be far kinder.
- **Trials for the baselines** are a favour: a job on a host that is off starts elsewhere at once, and one on a paused host waits, as if the scheduler could tell them apart.

## Measured again, on separate machines

Saving then became cheaper, and we first charged a fit to three hosts on one machine. On three machines of four cores, the agents used twice that CPU and large jobs paused twice as long.
The right column is read from those agents' CPU at each draft and save, in one run. It makes every figure worse, and is what is charged.

| CPU s a GiB | Before | One machine | Separate machines |
|---|--:|--:|--:|
| The pass over the state | 0.18 | 0.095 | 0.095 |
| Copying changed blocks | 0.105 | 0.09 | 0.3 |
| Sending; receiving | 1.5; 7.0 | 1.6; 1.6 | 2.8; 6.0 |
| Checking changed blocks, which a draft no longer needs | 1.65 | 0.9 | 2.0 |

Traces of the scheduler on those machines gave the rest. A job loses all of its agent's CPU with no core to spare, 40% with one, and 3% with three; we take two to be like three.
Each end of a transfer costs 0.07 s whatever its size, and watching a job 0.2% of a core. A look at `TIDEPOOL_DUE` costs the job 15 µs, which is 0.15% for one that looks every 10 ms.

## What it found in the product

| Finding | Change | By itself |
|---|---|---|
| A draft that was refused for want of memory counted against its holder, and was offered again at once. | The job's drafts pause, and nobody is blamed. | 7,060 refusals in the small pool's first 200 s, to 232 |
| Our first pause was 300 s, and its end went unnoticed until the next save, 1,500 s later. | It starts at 15 s and doubles, and its end orders a draft. | Heavy jobs' mean age, 150 s to 105 s, beside other changes to the controller |
| With four slots and 12 GB, no job of 3 GB ever moved into memory, even on an idle host. It lost 37%, and hosts wrote 39 TB a day. | A hot directory may take free memory beyond its slot's share, and is placed where there is some. | 14% and 8.7 TB, on a smaller pool and with higher costs. A fourth job still stalls. |
| Two jobs that moved together were sent to the same room. | A booking includes the footprint. | One of six jobs stalled for good, to none |
| Placement filled hosts' last cores, and gave such hosts copies. | Both cost 200 s. | *Whole* with 14 GB, 5.1% to 4.6%, in one pair of runs of 10 and 9 hours |
| A holder whose disk was full was sent a draft's base again at once, for ever. | No draft goes to a host that the job is avoiding. | It ended one run of *Whole* in its 13th hour |
| With no delay on messages, a controller asked a runner for its proof for ever, since two sums rounded differently. | It asks a thousandth later. The simulator now fails a moment that does not end. | |

Two controllers could also renegotiate a replica's rate in a circle, each change re-ordering the other flows at its source. With no delay on messages
it never ended, and it killed about a quarter of one sweep's slices. We first took it for the loop over a draft's base, which had the same symptom.
The limit on a flow's preemptions lasted for one round of grants, and the other campus's answer began a new round. It now lasts until the controller's next chores,
within 2 s. Switched on at the moment at which one slice had died, that ended the loop. What it costs in lost time was not measured.

## Against real runs

[The manual](figures-before-0.5.0.md#how-true-it-is) has the table. The agent's CPU is close for small states, yet real jobs lost 0.2 to 1.3 points more than predicted with a
core to spare, and 3 to 8 more with none. We did not find where that goes. The machines' tunnels run on the same cores, and the same runs with no pool lose up to 0.7%.
We did not fit a constant to it, as that would make the table agree and predict nothing. Large jobs also saved a third as often as simulated. An instance's second
pause is several times its later ones, which the simulator leaves out.

Wrong guess: that charging every cost would leave Tidepool ahead of the server with deltas. Its two holders pay in CPU for what the server's own machine does free,
and drafts of heavy jobs are paced as if that CPU cost nothing where a core is spare.

## Slices

Hurrying through the trace, with a save an hour, cost 4.5 s an hour, so a slice late in the week spent longer arriving than counting. A slice now begins with
jobs that are part of the way through, drawn by length. The controllers then have no history, so the hazard is near its prior.

Wrong guess: that the pool could be filled at once. 2,000 first saves, each captured again every 20 s while it queued, outlasted a sweep's six minutes, and it
returned one variant of seven. The pool now fills over half an hour. *Whole* needs six hours: its first copies alone fill its links for two,
and filled in half an hour it had not recovered after six.

| For speed | Effect |
|---|---|
| Huge pages through glibc | 16% in one pair of runs; an earlier trial had found them slower |
| A change of rate goes round the host's core | Not timed alone. Orders to hosts were 24% while links were full. |

The profile is still flat, and the cores now do about twice the work for a checkpoint. So a week of each variant on three seeds would take about 170 core hours, and was not run.

# The checker's doubts at full size

A real run of `twenty-thousand-day` (20,000 jobs, 3,000 hosts, 5399bbf5, seed 307956) left four of the history checker's verdicts to explain.
Each was traced through the record and the hosts' own steps (`drills/spread/steps.py`). Times are seconds from the run's start. No check was changed, so the same run would raise the false ones again.

| Doubt | Real? | Cause |
|---|---|---|
| 3 holders had no copy | No | A save that no status showed had replaced them. |
| Job 13 repeated 2 s after a reclaim | **Yes**, and fixed | [11480](bugs/11480-one-unanswered-call-costs-a-last-capture.md) |
| 4 jobs repeated work at a reboot | The work, yes. The reboot was not why. | Each had just moved, and a move repeats the work since its save. |
| 28 statuses showed too little at risk | No | The check counts time in which the job stood still. |
| 17 users were overcharged | No | The check cannot see work between two printed lines. |

## Holders without a copy

| Job | Last status before the look | Then | Look | Next status |
|---|---|---|---|---|
| 155.11 | 337: save 2 on dune-3-host47 and dune-5-host9 | 336: dune-3-host47 runs it. 387.6: save 4, on labs dune-7 and dune-5 | 392 to 401 | 416: save 5 |
| 236.1 | 385: save 2 on dune-4-host10 and dune-3-host50 | 329: dune-4-host10 runs it. 394.9 and 404.2: saves 4 and 5, on dune-6 and dune-3 | 411 to 412 | 419: save 6 |
| 284.14 | 650: save 3 on anchor-5-host8 and anchor-8-host42 | 607: anchor-5-host8 runs it. 654.7: save 4, on anchor-8 and anchor-11 | 666 to 673 | 693: save 5 |

Each holder had become the job's runner, on trial. Its disk was read 4 to 16 s after a later save, which two other labs had stored, and it was by then free to drop its copy (rule 5).
Statuses were 34 to 79 s apart, and the check learns of a save between two only if a reader of the output met it. Nothing shows a save on fewer than two labs.
The steps do not note when a copy is dropped, so the order of the drop and the commit was not seen.

## Repeated steps

**Job 13** is a bug.

```
185.1  a copy from its holder to dune-1-host40 gets no answer
210.0  reclaimed and halted, 2.1 s after the safe point of save 53, which is committed at 211.3
220.4  last capture 54 is made. "Being restored on anchor-1-host130 from checkpoint 54, a draft"
233.0  the copy has not begun, and the epoch is closed
243.5  runs from 53 on anchor-1-host163
```

**The other four had moved** off shared cores, "to a slot of its own". The reboot began at 890.0.

| Job | Move's safe point | Move committed | Repeated | Then |
|---|---|---|---|---|
| 747.4 | 871.3 | 886.8 | 15.9 s | The new runner was captured at the reboot, and repeated nothing. |
| 491.28 | 872.8 | 889.8 | 17.3 s | The new host shut down before it heard of its epoch, and the old runner was removed at 890.5. |
| 322.9 | 886.0 | 889.7 | 4.0 s | The same, at 890.4 |
| 251.22 | 763.7 | 777.1 | 13.6 s, and 3.4 s | Its new host was killed at 780. It stood still at the reboot, and ran again only at 963. |

Every epoch was closed before the reboot, so the same work would have been repeated without it, and rule 19 held. The check blames a shutdown for any instance that printed its last line within 5 s before it.
[A move](../docs/scheduling.md#moving-a-running-job) leaves from a save while the old runner goes on, by design, and accepts a save that is 20 s old.
**Rule 17 does not name that among its exceptions**, so its words and the design disagree. To repeat nothing, a move would have to halt the job for its last save and copy, which takes as long as the work that it spares.

## Work at risk

**25 statuses** were of jobs of lab dune-2, which lost power at 320 while its campus was cut off. All were read from 382 to 397, just after the cut. For 649.66:

```
259.2  safe point of save 3
302.0  safe point of draft 4, which reaches dune-7-host42
320.0  its host loses power
332.6  dune-7-host42 goes on from the draft, on trial
382.3  status: running on dune-2-host41, 92.5 s at risk. The check wants 121.6.
```

The draft holds 42.8 s and the trial had run for 49.7, which is the 92.5 shown. The check takes the dead runner to have worked throughout. In all 25 the shortfall is less than the time from the draft to the trial's start.
The figure was right, but the words were late: for up to 17 s after the cut, the ledger had the trial, and `status` still said `running` on the dead host, and that the campus was out of touch.

**The other 3** (728.39, 728.42 and 721.4) were of hosts that were reclaimed at 210 and lent again at 270. 728.39 stood halted from 210.5 until it was removed, while its first save and last capture waited their turns.
Their instances ran for 57, 54 and 64 s in all, and `status` showed 111, 106 and 85 s at risk: too much, as in [8601](bugs/8601-pause-counts-as-work-at-risk.md), and not too little. It also said `running`, which is why the check counted the time.

## Charges

The check allows an instance the time from its first printed line to its last, and 3 s. These jobs print every 10 s, so it misses up to 20 s of each.
By the hosts' steps, from each start to its halt, end or removal, or its host's death, and without discarded trials:

| User | The check's most | Charged | Ran |
|---|---|---|---|
| user7 | 158,838 s | 159,695 s | 166,479 s |
| user21 | 62,144 s | 63,210 s | 65,183 s |
| user140 | 72,453 s | 72,920 s | 75,625 s |
| user104 | 39,255 s | 39,576 s | 41,143 s |
| user27 | 37,819 s | 38,576 s | 39,571 s |

Of all 65 users, one was charged more than their jobs ran, by under a second in 2,168. The pool charged 5.9% less than was run.
That gap was not split among its known causes: shared cores, paused hosts and [the cut-off campus](bugs/11214-a-cut-off-campus-is-not-charged.md).
It would hide a charge for discarded trials, which ran for only 7,254 s in all. But those of the five above ran for 0 to 47 s, and cannot explain excesses of 321 to 1,066.

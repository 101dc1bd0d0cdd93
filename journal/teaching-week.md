# The teaching week, and a simulator that can run it

**On the week's twin, Tidepool at first lost 12 to 14% of its jobs' time, and a checkpoint server 5.2%.** The target is 3%. Two thirds of the loss was the undeclared reboot.
[One later run](#with-reclaims-parking-trials-sharing-and-packs) lost 2.9%, and [three since](pacing-by-setbacks.md#on-fresh-seeds) 2.3 to 2.5. The other figures are simulated, at e5287659, whose scheduling is 0.5.1's but for the first form of [8301](bugs/8301-a-grown-job-misses-its-last-save.md)'s fix.

## The problem

The target pool had no timetable or reboot, its pages did not pack, and every departure was a power cut. It showed 1.7%, where a small model with a timetable showed 7 to 13.
So the measure was fixed first, before any policy.

## What the definition left open

| Question | Choice | Why |
|---|---|---|
| The target pool's class changes, and its lab that closes at 18:00 | The timetable and the nights replace them. Its churn and pauses stay. | They describe the same things |
| When a class arrives | All at the bell | Ragged changes are a variant of their own |
| Bookings | Exactly nine hours a week for each lab, drawn from the seed | A chance for each hour would add noise |
| Which labs close, and which are erased | 800 and 1,336 hosts, searched for an even share of each campus and CPU class | A first random draw put 46% of one campus in erased labs |
| When a disk is erased | At every boot, so after a power cut too | Such software knows no difference |
| The accidents | Fixed places: a lab of 300, and campuses of 750 and 500. Any time from 8 to 20, on three weekdays. | A campus drawn at random has 80 to 1,400 hosts, which would swamp the difference between seeds |

## Real pages

Saves of four real programs cost 13 to 15 CPU s a GB changed: about 7 on the runner, 4.4 on the holder that relays, and 3 on the other. Noise costs 6.
The difference is charged as packing (5.5 s a GiB, for each journey), unpacking (1.9 on each receiver) and 0.6 for each GiB of state at a capture.
That is a fit to totals: zstd alone takes less. A snapshot's restore takes 2.9 s a GiB, from 3.1 to 4.2 s for 1.4 GB and 25 s for 8.

## Two repairs to the books

- **Queues for links were booked as waits for a slot.** The controller is now asked every 2.3 s whether it has found room. On `small-target-mixed` what was one figure of 0.26 points is 0.04 for room and 0.21 for links.
- **Every job counted as one slot when eligibility was judged,** so a backlog showed 25% lost, nearly all before starting. Hosts' free slots, cores and memory are now replayed, and on `small-week-full` that part is 0.4 points.
  An ideal packing kept beside the real one was rejected unbuilt: it would count room that never stood free.

A run that begins midway has jobs that are part done. One that loses every copy now loses that earlier work too.

## Where the time goes

Twins of about 100 hosts, on seeds 61207 to 61209. The server was tuned on seed 101, where a copy on the runner's own disk took it from 6.7 to 5.6%, and 13 other settings gave 5.4 to 7.3.

| Points | Lost, by seed | Redone | Restoring | Links | Room | Stranded | CPU, pauses | p95 |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| The week | **13.5; 14.5; 13.4** | 10.88 | 0.24 | 0.52 | 1.10 | 0.59 | 0.42 | 36 |
| The server | 5.5; 5.1; 4.9 | 2.06 | 0.73 | | 1.97 | 0.00 | 0.35 | 16 |
| Target pool, abrupt | 2.0; 2.2; 1.8 | 1.16 | 0.26 | 0.09 | 0.06 | 0 | 0.46 | 7.1 |
| The server | 1.9; 2.3; 2.2 | 1.35 | 0.33 | | 0.07 | 0 | 0.33 | 8.6 |
| Target pool, mixed | 1.9; 2.1; 1.7 | 1.11 | 0.10 | 0.21 | 0.04 | 0 | 0.46 | 6.5 |
| The server | 2.1; 2.2; 2.2 | 1.37 | 0.33 | | 0.06 | 0 | 0.34 | 8.4 |

**Tidepool's row for the week is too high by up to 1.9 points.** A limit on the run's time cut the last 2 to 6 hours from each weekday, so its 434 hours hold all 21 reboots of 504.
The whole days, all at weekends, lost 8.2 to 10.2%.

| Points down and redone, by what stopped the job | Tidepool | Server |
|---|--:|--:|
| The reboot | **8.61** | 1.03 |
| The reboot, where it erased every copy | 0.71 | 0 |
| Classes | 2.69 | 2.14 |
| Other departures | 0.82 | 1.21 |
| A campus loses power | 0.41 | 0.25 |
| A campus is cut off | 0.04 | 0 |
| Nights | 0.02 | 0.13 |

- **The reboot takes every draft at once,** since drafts are in memory, and saves are 101 minutes old on average (p99: 4.8 hours). Twenty seconds are too few for every host to save. The median job was down for 275 s.
- **162 jobs lost every copy and started over,** about 8 a night of 425. Another 34 started over before their first save. So did 345 of the server's.
- **The lab's power cut hit only 31 jobs in three weeks,** down for a median of 14 s. The twin says little about it.
- **The campus's power cut stranded 95 of 173 jobs.** The worst 1% waited for 13 hours.
- 42 of 9,402 restores under churn were stranded, and 23 of 7,157 at classes. An uplink reached 102% of its budget, and a campus's busy share was 46 points from the pool's.
- A host wrote 100 GB a day, and the worst 257. On the target pool's twin that is 114 to 124, and 228 to 282.

| The week, lost % (p95) | Tidepool | Server |
|---|---|---|
| Jobs of 0.1; 0.5; 1.5 GB | 9.4 (26); 12.8 (33); 15.8 (39) | 3.2 (10); 4.5 (14); 6.2 (17) |
| Of 3; 8 GB | 18.0 (43); 27.9 (76) | 7.4 (18); 11.6 (30) |
| Campuses of 68; 19; 13 hosts | 13.0 (35); 15.5 (41); 15.2 (39) | 5.2 (15); 5.6 (18); 4.5 (16) |
| The two CPU classes | 13.9 (36); 13.7 (37) | 5.0 (15); 5.4 (16) |

Jobs of 8 GB lose 6.9% on the abrupt target pool, and 8.1% on the mixed one.
Under a backlog the server loses 13.7% over a day, with a goodput of 93%. Tidepool's runs covered only six night hours each, before the reboot: 7.9%, nearly all for room, and 93%.

**At full size** only the server has whole weeks: 4.64 and 4.66%, on seeds 61207 and 61208. The third seed was stopped. A third less is 3.1%, so the target of 3% is the stricter.
It redoes 1.70 points and waits 2.07 for room. Classes cost it 1.95, the reboot 0.96 and churn 0.76. Its jobs of 8 GB lose 9.0%, and the rarest CPU class 7.0.
The lab of 300 took about 600 jobs each time, and the median one found no room until the power came back. The twin does not show that.
Tidepool's own run at that size covered only two hours of an evening, which say nothing of the week.

## With reclaims, parking, trials, sharing and packs

At 6f9e0d85 the twin lost **2.9%** on seed 61207, where it had lost 13.5. That is one seed, which nothing was tuned on, and 165 of its 168 hours.
It predates the overlap of a restore with its transfer, and the rule that drops a reclaim's capture on a thin link. The server was not run again with the new costs of packing.

| Points | Redone | Restoring | Links | Room | Stranded | CPU, pauses | p95 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Now | 0.32 | 0.14 | 0.61 | 0.98 | 0.41 | 0.40 | 10.7 |

- Classes cost 1.31 points, the campus's power cut 0.49, the reboot 0.31 and churn 0.30. So room is now the largest part.
- Seven jobs started over, all before their first save. The target is none.
- Saves were 56 minutes old on average (p99: 4.3 hours), and a host wrote 76 GB a day (the worst 205). The targets are 45, 2.5, 60 and 120.
- Jobs of 8 GB lost 6.9%, and the campus of 19 hosts 4.9%. One campus's busy share was 70 points from the pool's.
- The lab's power cut hit one job, so this run says nothing of it.
- An erased host now puts off its reboot until others can take its jobs ([reboots.md](reboots.md)). The server's hosts do not.

## The simulator's speed

The twin was meant to run in a few minutes, and a weekday of it takes about 20. A smaller one would have labs of two or three hosts.
A profile found nothing cheap: four fifths of the time is the controller's and hosts' own cores, spread over hundreds of functions, and those are compiled already.
The server's baseline searched every free slot again for each waiting job. It now remembers a failed search until room comes free, with the same results.

At full size a core filled the pool at 4 to 16 minutes a simulated hour, and held 17,000 jobs in 755 MiB. So a week should take over 45 core hours, and none of Tidepool's has finished.

## Where the next changes go

The cores decide, and `desktop.py` only does what they ask.

| Change | In the simulator |
|---|---|
| Saving at a reclaim | `Desktop.set_reclaimed` already tells the core. An effect that freezes a job calls `_stop`. |
| Resuming from the host's own disk | `shut_down` and `boot` already keep the `Store`. A last capture must go through `Store.write`. |
| Packed copies | `Arrival.pages` and `changed`, `Proposal.stored`, and `Costs.pack` moved from the transfer to the capture |
| Trials from drafts | `_make_candidate` takes the run's origin from the saved checkpoint, and `Observer._took_over` asserts that |
| Saving while cut off | `Faults._connect` turns hosts away, as a controller without brokers does, and `Servers` keeps one core for a campus |
| Shared cores | `Hardware` would hold up its runs, as it does for the agent's CPU |

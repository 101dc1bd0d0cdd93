# A job that waits for a link should cost nothing

**The problem.** [With 20,000 jobs](where-the-time-goes.md#the-third-table-at-590967f5), first saves took 713 s, and 555 moves repeated a median of 30 s. The benchmark's counts showed why.

- A first save chose its holders at once, and then queued. Every 3 s it searched for a shorter queue, and every 20 s it was captured again, sent to a neighbour and written to the ledger.
- A move saved the job, and then sent that copy while the job ran on. When a lab came back, hundreds queued for its one link.
- An ordinary save took eight looks at the job, of which three decided something.

## What was chosen

| Change | Where |
|---|---|
| **A gate for first saves.** Twelve of one size may queue for a lab's link, or 3 s of it, and more for a long queue. The others have no holders and no transfer. Each has a draft in its lab, which is renewed at the interval of a saved job. | `site/copies/gates.py` |
| **A move sends its whole copy ahead.** If the save is then more than 2 s older than its changes' way explains, the job is saved again, and only the changes follow, beside those for the holders. The 2 s double each time. | `site/reconcile/moves.py` |
| **Jobs on shared cores take their slots at once, and pass a gate.** Until then they run and save as usual, and a restore may take the slot. Had they waited without a slot, new jobs would have filled the lab. | `site/reconcile/departures.py` |
| **Three looks a save.** A brief delta's second hop is queued with its first. The first holder's report and the runner's acknowledgement get no look. A look replaces the job's timer, where a stale one used to fire. | `site/copies/routine.py` |
| **One work loop.** The backlog went. A campus that is behind ends its turn after 16 jobs that can wait. | `site/campus.py`, `site/agenda.py` |

## What each gains by itself

Simulated by `drills.bench.busy_controller --slowdown 3`, on a busy machine. Its scenario was cut to one campus of 164 hosts in eight labs, with 1,100 jobs. The lab of 45 is off for the fifth of eight minutes. Each row compares a commit with its parent, on seeds 2 and 3. Other work landed between the rows.

| Change | The controller's CPU, s | Looks | Drafts written | Saves | Work that 148 moves repeat, s: all; worst | Lost time, % |
|---|---|---|---|---|---|---|
| The gate, with the timers | 66, 64 to **49, 49** | 69,000 to 45,500 | 3,200 to **620** | 2,890 to 3,560 | | 8.4, 8.4 to 7.7, 7.6 |
| Moves | 42, 42 to 42, 43 | 45,900 to 46,900 | | 3,570 to 3,710 | 5,600; 79 to **130; 2** | 7.8, 7.6 to 6.7, 6.8 |
| Three looks | 43, 42 to **38, 39** | 42,600 to 36,500 | | | | 7.2, 7.1 to 7.2, 7.0 |

Sending a move's last changes before their commit later halved its 130 s, in one run.
The gate halved the busiest minute, from 29% to 15%. It made first saves no quicker, since the links were full already: the last 1% ended at 172 s either way.

| With the backlog; without it | Seed 1 | Seed 2 |
|---|---|---|
| `--slowdown 30`: the last 1% of starts, s | 17; 10 | 12; 9 |
| Of first saves | 218; 250 | 263; 226 |
| Of restores | 22; 19 | 22; 19 |

In `drills.bench.takeover` with 22,000 jobs, the slowest save after a failover took 5.0 s with it and 4.9 without, side by side. Without the early end of a turn it took 5.9, beside 4.2.

Seven hours of the teaching week's twin lost 3.00, 1.89 and 2.24% on seeds 140101 to 140103, at bfaa449e, which has the other speed work too. Before it they lost 2.93, 2.13 and 2.18. Commits in between gave 3.04 and 2.86, 1.83, and 1.96, so up to three tenths is noise. 0.6.0 lost 2.70, 1.97 and 2.21. The first seed's rise is in waits for links and slots, after the reboot and the classes. Its cause was not found.

## What failed

- **A place in the link scheduler's own queue,** as a flow that carries nothing ([the patch](../experiments/empty_flows.patch)). It has the right rank for free. But the copy that takes its place then waits for its holder's lab, the way out is free again, and the next is called. Nearly all went through, and cost as much as before.
- **Holding a place at the gate until the save is committed.** Half of the places were taken by second hops, and the biggest lab's link idled for a tenth of the time. So did a fixed width of twelve, for a twentieth.
- **Deleting the search for a shorter queue.** Those that had passed the gate gathered at a few busy labs. After four minutes 108 of the biggest lab's jobs were unsaved, against 22. Searching only from a queue of 10 s did the same on links of 1 Gbit/s. It now begins at 3 s.
- **Adding the waiting jobs to their link's weight,** as well as to its backlog, changed nothing.

## What was not built

- **Capturing only at a job's turn.** A young job needs a capture for its draft anyway. A brief copy now goes as it is, and a delta follows it. A large one is still renewed once it has passed the gate. A later save that queues is captured once an interval, which is no more than if it did not.
- **Stopping a job at a move's last capture.** It would stand for as long as it now repeats, and could not go on if the move failed. See [11209](bugs/11209-a-move-repeats-work.md).
- **Fewer than 4 reports and 8 orders a save.** Each of two transfers needs an order at both ends, since that is its permission. Holders need the record to delete old copies, and to bring back a lost save. The runner's acknowledgement says which captures it still holds.

## What it costs

- A first save that waited at a gate may be minutes old when it is committed. The next follows at once.
- A move to a host that has no copy takes a second save, and is not restored while its whole copy arrives.
- A waiting job still gets the look that every job gets once a minute.

## What stands in the way

In [the fourth real run](where-the-time-goes.md), at 5399bbf5, nine tenths of the first saves were done 227 s after the first capture, and the last after 294. Moves repeated a median of 8.2 s. A first count, which missed half of them, gave 14.5: about 7 for the save, 6 for its way to the next host, and 3 for the restore. That run lacked the change that overlaps the first two.

**The biggest lab's link.** The table's limit of 116 s spreads all copies over all labs. But each first save must leave its own lab, and a tenth of the jobs run in one. With a lab of 210 hosts on that link of 1 Gbit/s, first saves and their deltas kept it 99% booked, and left at 4.9 a second.
At that rate 230 s are enough for about 1,100 jobs of 10 MB, whatever the controller does. Only placing fewer new jobs there would help.

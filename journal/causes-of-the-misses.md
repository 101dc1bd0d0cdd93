# Why the simulated pools miss their targets

**The problem.** [The last measurements](measuring-0.5.0.md) left five misses with no cause, or a guessed one. Each is traced here, in the simulator. GB are thousand millions, so the budget of 80 GiB is 86.
*Age* is the mean work that is in neither a save nor a draft. We tuned on seed 1, and seeds from 7301 are fresh.

## The worst host's writes

On the seed that gave 861 GB, the busiest hosts of the campus of 1,000 were those of its lab of four. One wrote 155 GB in its second hour. We stopped that run there, and used two small models, for a day each:

- *Tiny* is `small-target` with two hosts of its largest lab as a lab of their own.
- *Strained* is that campus at an eighth: 660 jobs, and labs of 38, 6, 10, 15, 25, 6, 10, 15 and 1 hosts. The first accepts no connections and has 625 Mbit/s, and the others 1,250.

Of the 456 GB of Tiny's worst host, 172 went as first or overdue saves, 95 as repairs, 81 for restores and 78 as other saves. Only 11 were captures that overflowed.
`holder_sooner` chose 71% of the bytes placed in that lab. It looks only at labs' queues, and wear was weighed only among the hosts of one lab ([3091](bugs/3091-a-small-lab-draws-copies.md)).

A host is *worn* when its last day's writes, or the forecast for its copies, pass some multiple of the budget.

| Pool; seed | Change | Lost, % | Age, s | GB: mean; worst |
|---|---|--:|--:|--:|
| Tiny; 1 | None | 1.21 | 445 | 87; 456 |
| | A: new copies pass over hosts that are worn at 1.25 | 1.11 | 469 | 89; 163 |
| | B: A, and at 1.6 a host hands its copies on, in place of slowing their saves | 1.13 | 482 | 90; 136 |
| | B, but worn at 1.6, and wear priced across labs | 1.22 | 447 | 91; 150 |
| `small-target`; 7301 | None | 2.39 | 456 | 84; 153 |
| | B | 2.48 | 467 | 86; 147 |
| Strained; 1 | None | 4.42 | 595 | 98; 595 |
| | B | 4.74 | 651 | 103; 261 |
| | C: A at 1.6 | 4.36 | 604 | 97; 220 |
| Strained; 7302 | None | 4.22 | 578 | 100; 647 |
| | B | 4.94 | 609 | 101; 271 |
| | C | 4.39 | 600 | 99; 221 |

**C was kept, and it is not free.** On Strained it cuts the worst host's writes by two thirds, for drafts that are 2 to 4% older and up to 4% more lost time. Owners' disks are worth that. B is in `experiments/worn_hosts.patch`.
The small lab's link is a tenth of that pool's, and sparing its disk gives the link up. On the whole campus it is 6%. That campus's day was not run again.

**The floor is near the target.** The large lab's link lets its hosts write only 22 to 29 GB. So the other hosts of Strained must average 130. Restores and overflows, which no choice of holders moves, were up to 120 GB on one host.
**Our wrong guess** was that a cure on Tiny would carry over. On Strained most usable hosts are past 1.25, and B's moves only add whole copies.

## Hosts with too little memory

**The scenario has the sizes that were asked for, but it is no even comparison.** Its jobs keep 3 GB in mapped files, as jobs did before snapshots. Only three such directories fit in the 12 GB that a host lends, and the server is not charged for the fourth.

From 10:00 to 16:00, after nine hours of warm-up:

| Seed | `small-whole` | Lost, % | Write-back | Redone | Age, s |
|---|---|--:|--:|--:|--:|
| 1 | As it was | 12.74 | 2.75 | 8.97 | 2,863 |
| | Worn holders never slow saves | 8.81 | 3.18 | 4.12 | 1,261 |
| | B | 8.94 | 3.51 | 4.02 | 1,252 |
| | The server | 3.28 | | 0.56 | |
| | As it was, with snapshots | 4.44 | | 2.58 | 757 |
| | The server, with snapshots | 3.49 | | 0.74 | |
| 7301 | As it was | 18.83 | 7.24 | 11.16 | 3,969 |
| | **Kept:** saves get a tenth of a host's excess | 14.95 | 7.14 | 7.01 | 2,450 |

- **Our own budget cost four points.** A holder that had written too much got a tenth of the saves. Write-back put most holders there, so saves were four hours apart, to spare 300 GB of 5,000.
  The cure changes nothing until a host has written 2.6 times its budget, which no host of `small-target` does.
- **Write-back costs 3 to 7 points** ([3090](bugs/3090-directories-on-the-disk-wear-it-out.md)). A heavy job on the disk all but stands still.
- **The oldest saves are on the campus of one lab.** Its 25 or so jobs share 1.4 MB/s, in which one first copy takes 38 minutes. They were two to four hours from a save on average, which we calculate to cost a point.
- **Refused drafts are a symptom.** Three directories leave 2 GB, so heavy jobs have no drafts, and 330 GB allow them a save about every hour and a half.

**Our wrong guess** was that three jobs to a host would cure it. About 190 hosts are up, so 30 of the 600 jobs would wait beside free slots, and 120 at night. That is 5 to 20%.

## A lab of 300 loses power

`target-power-off`, on its campus alone, seed 1. The lab had 665 jobs, and not 1,600. Their median was down for 250 s. A second run, with B, gave 305 s, and we noted each second what each job waited for.

| Job seconds in the first ten minutes, thousands | Memory | A lab's link, to fetch | To save its draft | A relay | Down, s: a quarter; half |
|---|--:|--:|--:|--:|--:|
| As it is | 95 | 69 | 44 | 0.3 | 73; 305 |
| The same moment, with `floor_share` at 0.03 | 107 | 33 | 24 | 1 | 30; 130 |

- **The floors of other transfers cost over half of the median** ([3092](bugs/3092-floors-leave-restores-little.md)). From 45 s to 180 s, restores were granted 1.1 to 1.7 GB/s of the labs' 3.9, while other jobs' saves and repairs went on.
- **A third have no room.** The jobs ask for 2,340 GB of memory, and 1,520 are free. In the joined pool some could leave the campus.
- **One lab's way in was a quarter of the waiting for links,** which fits [2759](bugs/2759-queued-restore-stays-in-its-queue.md).
- **The floor is about 40 s.** Only 22% of jobs had a slot where their draft was. The smallest half have 80 GB to fetch and about as much to send in saving their drafts.

**Our wrong guesses** were the relay, and that saving drafts first was most of it.

## A backlog's jobs wait beside free slots

We sampled every slot of `small-full` from 13:00 to 20:00. Jobs lost 0.75 points before starting. Free slots on the campus of one lab were 0.80% of those at work, and all other free slots 0.003%.
That campus takes jobs no faster than its uplink can send their first copies, which is one in ten minutes. It is meant: the server's copies cross no uplink, so it fills those slots. That campus is 3.5% of the small pool, and 2% of the full one.

## Jobs of 0.5 GB

| Points, on Tiny with A | Lost | Redone | CPU and pauses | Restores | Host paused |
|---|--:|--:|--:|--:|--:|
| Light | 0.43 | 0.11 | 0.25 | 0.03 | 0.04 |
| Medium | 0.75 | 0.51 | 0.14 | 0.04 | 0.05 |
| Heavy | 1.20 | 0.84 | 0.16 | 0.14 | 0.05 |

The heavy ones miss 1% even on an easy day. Links are shared by change, and not by size, and they change more than a light job of 8 GB. On Strained they redo 1.6 points, and waiting for a slot adds 1.7 to the whole class.
The full pool's 1.27% lies between the two, and was not split up. Only a larger share of the links would meet the target, which would lose more in sum.

## The other rows at 80 GB, and against 0.4.0

The cores are those of 29b1cd65 and cfcf2fd4. e6ae0a1 ran in its own simulator, with its own costs. To compile, it needed `--leave jobs`, and for Whole a `sum` that starts from 0.0.
The first three rows are a day from 3:00 on one campus of 135 hosts, with 68 jobs or a backlog of 34. Its labs have 11, 12, 20, 30, 50 and 12 hosts on 2.5 Gbit/s, and the first closes. `small-whole` has 200 hosts, and is the six hours above.

| Lost, %: seeds 7301; 7302; 7303 | At 80 GB | At 330 | e6ae0a1 | The server | Target |
|---|---|---|---|---|---|
| Reference | 0.52; 0.56; 0.65 | 0.57; 0.55; 0.62 | 0.79; 0.86; 0.79 | 0.54; 0.48; 0.52 | 0.45 |
| Reboot | 0.93; 0.89; 1.77 | 0.89; 0.84; 1.46 | 1.32; 1.25; 2.41 | 0.79; 0.77; 0.87 | 0.75 |
| Full | 1.75; 2.04; 2.46 | 1.96; 2.06; not run | 2.36; 2.44; 2.87 | 1.65; 1.96; 2.10 | 1.6 |
| `small-whole` | 21.1; 30.7; 18.2 | 14.7; 20.2; not run | 20.4; 22.9; 14.3 | 3.26; 3.87; 2.66 | The server's |

The 20.2 is of the change to saves alone, without C. That seed lost 23.4 before it.

- **Every row misses at this size, as the server does.** On 270 hosts e6ae0a1 lost 0.66 and 0.65 on Reference, 1.57 on Reboot and 2.27 on Full. The server's Reference was 0.46 to 0.53 there.
- **With one slot a host, 80 GB costs next to nothing,** except on one seed of Reboot. Hosts wrote 64 to 75 GB, and the worst 134. At 330 they wrote 135 to 245, and the worst 458.
- **Whole at 80 GB is worse than 0.4.0,** which allowed about 330. With no memory for drafts, saves are all that most jobs have, and redone work is 13 to 25 points ([421](bugs/421-busy-hosts-save-too-seldom.md)).
- **The third seed's reboot** added 0.6 to 0.9 points of redone work, and the others' 0.1 to 0.2. We did not trace it.
- **Full** spent 1.1 to 1.7 points waiting for slots, and the server 1.2 to 1.6.

# Placement that costs little

**On a campus of 1,100 hosts and 7,000 jobs, choosing runners costs a twelfth of what it did, and choosing holders under a quarter.** No offer of slots took over 0.15 s, where one took 25.
The waits after the kills and the class did not move. They are for one lab's link, as [the last section](#what-jobs-still-wait-for) shows.

## The problem

In [the third run at full size](where-the-time-goes.md), the biggest controller spent 17% of its time choosing holders and 12% choosing runners, and 9% reporting its load during the reboot.
A review also timed one offer of slots past the 2 s after which a controller is given up ([11402](bugs/11402-one-offer-stalls-a-controller.md)).

## The changes

| | What it does | What keeps it right |
|---|---|---|
| 1. Caches | Whether an offer meets a demand is remembered for the pair. A job remembers its demand and its room. A host's unbooked room and cores are fields. | The first is a function of two immutable values. A job's are made anew when its record, spec or platform is another object. A host's are set in `Fleet.recount` alone. |
| 2. The dear part last | A loss is a quick part and a part that is never below 0. Only a lab or host that leads by the first is asked for the second, or whether it will do at all. A lab's free hosts are listed by their cores. | The winner among those drawn is the same. |
| 3. Shapes | Waiting jobs are filed by what they ask of a host. Free hosts are compared once for each shape. In a long queue a job looks again after up to a minute, and one that finds a host wakes two like it. | Each offer has a most that it looks at, and goes on with the next. |
| 4. The load | It is counted at most every 50 ms for each 500 jobs that a count goes through. | A change in the uplink's grants is still sent at once. |
| 5. Standby hosts | Those that could restore one more job are sought once a turn. | Each is checked again before it is chosen. |

## Figures

Seconds of CPU in the controllers' cores, by sampling their stacks. Each is one run of `drills.bench.busy_controller` on a busy machine.

| The first six minutes, `--slowdown 3 --seed 2` | Before | With 1 | With 1 and 2 |
|---|--:|--:|--:|
| Choosing runners | 7.2 | 5.7 | 0.7 |
| Choosing holders | 4.5 | 3.6 | 1.6 |
| Seeking a holder with a shorter queue | 5.1 | 4.9 | 2.5 |
| All of `site/placement` | 21.6 | 17.9 | 8.2 |
| The whole core | 75.8 | 70.6 | 59.3 |

The next table is for the same scenario with 7,600 jobs, and a biggest campus of one lab of 300 hosts and 16 of 50, each with 1 Gbit/s. It ran with `--slowdown 1 --leader 1 --seed 1`.
The later columns have that hour's other speed work in them too.

| | Before | With 1 to 4 | With all |
|---|--:|--:|--:|
| The first ten minutes: choosing runners | 28.4 | 2.6 | 2.4 |
| Choosing holders | 22.2 | 6.9 | 4.8 |
| Choosing a host to share | 14.1 | 5.7 | 1.1 |
| All of `site/placement` | 90.1 | 20.7 | 12.0 |
| The whole core | 278 | 176 | 141 |
| The reboot: choosing holders | Not run | 12.8 | 1.9 |
| Counting the load | Not run | 1.0 | 1.0 |
| The whole core | Not run | 84 | 58 |

What is left is flat: no function of placement takes 2% by itself.

One call each, with 2,000 restores waiting on 1,100 hosts that have one core of four free:

| Seconds, before; after | 300 hosts are offered | Hosts are kept afresh | Hosts that were kept |
|---|---|---|---|
| The jobs need four cores | 1.3; 0.001 | 19.8; 0.06 | 1,100; 1,100 |
| And no two need the same memory | 1.2; 0.005 | 20.7; 0.14 | 1,100; **29** |
| They need nearly all of a host's disk | 0.02; 0.03 | 25.1; 0.14 | 1,100; 1,100 |

Saying why such a job waits fell from 3.5 ms to 0.05.

**No loss in the choices could be seen,** though these runs would miss one of under half a point. They are of `small-week` from hour 33 to 37, on either side of changes 2 and 3.
The first runs after wrote more on every seed. So the old code was run again with `--tune noise=0.155` for 0.15, which should change nothing, and it moved as far.

| Lost, %; GB a host a day | Seed 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Before | 2.93; 91 | 3.03; 84 | 1.09; 66 | 3.01; 93 |
| Before, with that change | 4.00; 98 | 3.07; 90 | 1.86; 68 | |
| After, with the mistake about parts of a lab | 2.46; 97 | 3.90; 90 | 1.22; 69 | 2.98; 95 |
| After | 2.73; 98 | 3.53; 85 | 1.57; 74 | 3.41; 96 |

### Offers to jobs that are on their way

The fourth run at full size showed a cost that the profiles above had hidden. While 1,000 jobs left shared cores, offers of slots took half of the biggest controller's decisions.
Those jobs had their slots, so the queue was short, and every report of a host with room brought a whole offer. That looked at each job that was crossing an uplink.
Now moves are left out, and restores are looked at when a slot has come free, or twice a second. In minutes 9 to 11 of the benchmark, on seed 1, offers fell from 11.8% of the core to 2.4%, and the waits were no longer.

## Wrong guesses

- **That the caches would be most of the gain.** They took a sixth off placement. A runner was dear since, in a nearly full campus, every host has a loss for taking one of its last cores. No lab's best host then beat the next lab's score, and twelve hosts of every lab were compared.
- **That labs could be scored once a turn.** It was not built. Each choice adds weight to its lab's link, so a turn's jobs would all have gone to one lab.
- **That the load needed running counts.** They would be kept up in five places. With change 4 it takes under 2% of the core during the reboot.
- **That parts of a lab could compete as labs do.** Labs are compared without the loss for a host where the job has failed, so such a host won if it had more cores free. No test or seed showed that. It was found by reading, after the week had written more on three seeds of three.
- **That restores had only half of the busy link below.** That was inferred from a count of jobs. Measured on the link, they have 83%.
- **That only the links need to know of a first copy.** A job weighed nothing on its holders' disks until it was saved, so jobs that began together all chose the same free hosts, whose budgets for writes then spaced out their saves. That was always so, but it grew worse with the quicker transfers and with the changes here. For `test_saves_use_a_budget_for_writes_and_do_not_pass_it` on seeds 1 to 10, a host wrote 45 to 59 GB a day before them, and then 38 to 60 (means 53 and 48). Now such a job counts on its holders' disks from the start, by its size: 47 to 61 GB (mean 55).

## What it costs

- When hundreds of unlike jobs each need more than any host has free, only the most urgent have hosts kept for them. New jobs may take the other hosts' slots meanwhile.
- In a long queue, the order of urgency is up to a second old for each 1,000 jobs. A host that becomes fit without freeing a slot is found by the next job that looks, which need not be the most urgent.
- A job that no host suits still goes through all of them at each look: 5 ms on 1,100 hosts.

## What jobs still wait for

The benchmark's lost jobs on its biggest campus, by the phases that they went through, on seed 1:

| After | Jobs | Mean seconds, and for what | |
|---|--:|---|---|
| The power-off | 662 | 7.9 for a slot, and 3.1 for a copy | The first was the pool's fault ([11400](bugs/11400-lost-lab-shares-late.md)), and is now 0.2. |
| The kills | 120 | 42 for a copy to reach the large lab | Every free slot of the campus is in that lab, which has just come back. Its link gives 18.5 MB/s, so 120 copies of 10 MB need 65 s. |
| The class | 418 | 30 for the same link, 8 for a slot, and 7 for an uplink | All 254 free slots are in that lab. Their copies would need 137 s, and the hosts are back in 60. |

The power-off's slowest jobs take 136 s, from 67, with an instant controller. Some 55 of them book a slot on a campus whose uplink carries one copy every 3 s, mostly before their lab's last host is missed.
They did not come back to share cores: [11705](bugs/11705-restore-queues-afar-though-it-could-share.md).

**On real hosts half of that link was booked and idle.** In the fourth run at full size 250 restores queued for it, and 1.7 a second arrived where it could carry 5. Each had the rate to last 0.4 s, and took 1.1.
So a quick restore in a queue of over 8 s of restores is now stretched to 4 s, and more go at once. This has not yet run on real hosts. Simulated, for the class's jobs on lab links of 1 Gbit/s, on seed 1:

| Median; last, s | Not stretched | To 2 s | To 4 s |
|---|---|---|---|
| A transfer's fixed cost is 0.6 s | 50; 98 | 39; 74 | 35; 70 |
| It is the simulator's usual 0.03 s | 30; 58 | 29; 56 | 29; 56 |

On links of 330 Mbit/s it gained nothing: 75, 81 and 71 jobs got through on seed 2, and 89 and 77 in the first two columns on seed 1. The first restores of such a queue start up to 4 s later.

The free slots are there since that lab has six times the hosts of another behind the same link, so its jobs' saves are the rarest. Two ways round were not taken:

- **Keeping slots free in the small labs** puts half as many jobs again in the large one, where a power-off finds them. It was not run. First saves already wait for that lab's link, and would gain from the opposite.
- **Sharing a holder's cores after any loss** starts a job at once, and [loses more time in all](sharing-hosts.md) when jobs compute. Going by the CPU that jobs really use would help those that sleep, as the large runs' do, and no others.

# Saving at a reclaim

A reclaim killed a host's jobs, though the machine stayed on. Repeated work was half of all lost time on `small-target-mixed`, and more at a class change, since a lab's drafts go with it.
Now the job is stopped, captured and killed. Its instance ends with the capture listed, and the controller rescues that as it would any other.

## The gain

Simulated, by itself: fe46a516 against 7984a09f. Each run is six hours after three of warm-up, from 13:00 for the first row and from Tuesday at 9:00 for the second. Semicolons part seeds 301 and 302.

| | Lost before, % | After | Repeated work before, points | After |
|---|---|---|---|---|
| `small-target-mixed` | 1.65; 1.53 | 1.04; 0.78 | 0.82; 0.78 | 0.13; 0.11 |
| `small-week` | 8.89; 10.18 | 5.02; 6.19 | 3.72; 5.47 | 0.51; 0.45 |

That is 37 to 49% less, and not the 56% of the trial, whose runs had more repeated work to lose (1.4 points). What is left in the week is mostly waiting for room (3.0; 3.8) and for links (1.7; 1.4).
The simulator's owners leave the CPU idle and never want the memory. In these runs a last capture with little work in it was awaited for 60 s, and now it is for 300.
That wait is for a busy owner. On an uplink of 4 MiB/s it kept three jobs of 96 MiB standing for up to 298 s, to save seconds of work, and the fault simulation missed it, as it took a halted job for a running one.
A capture is now given up if one copy, alone on its links, would take longer than both its work and 20 s. The week was not run again with that.

## Real processes

`drills.bench.reclaims`, on a machine with a load of 35 to 77. The host had two cores. No step was repeated in any run that finished.

| Jobs | Stopped, s from starting the command | Gone from the host, s | Down, s |
|---|---|---|---|
| One of 1 GB, three runs | 0.058 (worst 0.107) | 6.4 (8.6) | 9.8 (65, beside a simulator's run) |
| Four of 128 MB, three runs | 0.077 (0.080) | 4.5 (6.7) | 5.9 (8.7) |

With both cores busy for 5 s, one job of 64 MB was stopped in 0.08, 0.08 and 0.24 s, and four of 32 MB in 0.30 s. That misses 0.1 s, as the engine must first get the CPU.
The job has the lowest priority meanwhile, and the owner had 96.7 to 98.7% of her cores over those 5 s. Her activity and her load are noticed no sooner than before, and then take the same path.

At a load of 10 to 15, three runs each, the stop took 0.063 s (0.078 at worst) for the job of 1 GB, and 0.083 (0.096) for the four. With both cores busy it took 0.28 to 0.37 s.
But until then a job had at most 5 ms of CPU, and the owner waited at most 47 ms for a core. Giving the engine her priority would stop the job sooner only by taking more from her, so that was not built.

A program took 3.4 GB of a cgroup of 4 GB that it shared with the host and a job of 1 GB: as the job stopped, during its capture, and after that. As root and as a user, the cgroup's peak was at most 3.5 GB, so she never met its limit.
She took within 15% of her time alone in five of the six runs. In the sixth, as a user with other work on those cores, she took 8.1 s against 1.9, and that was not repeated.
The cgroup was of version 1, so jobs' limits were only sampled. The service's own cgroups, and a whole machine that runs short, have not been tried.

## How a job is stopped

| Way | Verdict |
|---|---|
| SIGSTOP, or a cgroup's freezer | Each wakes every thread, and [changes what calls return](bugs/202-pause-changes-a-call.md). |
| The VM driver's freezer, and the engine afterwards | A thread has one tracer, so the job would run in between, and calls would be mended in two ways. |
| **The snapshot's own freeze, begun at once for every job** | It is exact already. The engine holds the job until its turn to be captured. |

A VM's monitor looked for a request ten times a second, and now hears of it through inotify. No job runs on in place, even if the owner leaves at once, so there is one path and no clock jumps.
Issue 202 stays open, as it is about stops from outside. Parking is no help there: by the time a stop is known, a call may have returned short, so no later capture can be believed.

A job that exits with 85 is killed at once, since its next save may be hours of the owner's CPU away. A checkpoint that it has already handed in is still sent.

## The owner's memory

A thread watches available memory, the limits of cgroups around the agent, and swapping. It looks as often as the spare memory could be filled. A capture takes at most half of that, and the rest goes to the disk.
`MADV_FREE` would let the kernel take a capture's pages by itself. It was not built: a lost page would pass for a damaged copy.

**A wrong guess.** The first watch looked twenty times a second. With every core busy the agent has 1.4% of each, the looks took most of that, and a job of 64 MB had not gone after 300 s.

## With nowhere to go, or lent again

On 3,001 real agents, a class of 60 s came while first saves were queued, and 821 of its 2,177 jobs started over. Their captures were given up once the hosts were lent again, though each lay whole in its own host's memory.

- **A capture that cannot be saved is now kept** for as long as its rescue would be awaited. It was dropped at once, even if the job had no host to repeat the work on.
- **A host that is lent again parks a whole capture,** and the job resumes there on trial. It offers the slot only then. At first it offered it at once, and the controller ended the instance before the copy was written.
- A delta is still sent, since the host lacks its base.
- **Any upload of 1 MB/s held saving up,** and so did a video call, for all 20 minutes. On a wired link the mark is now a tenth of its speed.

In a second run 544 jobs resumed on their own hosts, and 364 of 2,310 still started over, none with more than 81 s of work.
A fetch of the capture that outlasted its work had counted as the job's one failed trial, which then ruled out its own host too. That is the likely cause. A late draft may now still be resumed by a host that has it. In [the third run](where-the-time-goes.md#work-that-was-repeated) none started over.

## What a reclaimed host does for others

[A patch](../experiments/reclaim-switches.patch) to 7984a09f has each switch.

| Switch | Class changes, points, in two hours of seed 303 | Lost in the six hours above, % |
|---|--:|---|
| As built: it serves, takes nothing, and the smallest capture goes first | 2.46 | 5.02; 6.19 |
| It takes later checkpoints of jobs that it holds | 1.54 | 4.83; 5.04 |
| It serves no copies | 1.73 | |
| Restores and last captures go by age | 1.93 | |
| An earlier capture that has not arrived is skipped | 2.00 | |

The short runs decide nothing: even serving no copies, which can only harm, came out ahead. They also ended on a bell, so their totals count every job that had just stopped as lost.
So serving stays, and the order is the link scheduler's.

**Taking copies gains 0.2 and 1.2 points, and is not on.** It would write to the owner's disk and use her CPU for as long as she stays, and only a host that is still saving its own jobs gives way to her now.
It is worth turning on once arrivals do that too.

# The CPU of a job that does nothing

`python -m drills.bench.empty_jobs` gave 172 ms a job, against an aim of 80: broker 24, controller 7, agent 59, and the programs that the agent starts 82. A restart
after exit 85 pays for those programs too. All figures are from a shared 32-core VM at loads of 50 to 110, as root, so only their ratios mean much.

| Found | Change | Gain, from the profiles |
|---|---|--:|
| Process 1 compiled its own source at every start, and imported `enum` for `signal` | The sandbox's Python compiles it once for each agent, and it comes by a descriptor | 23 ms |
| Some 55 files and folders were made on the disk, and removed | bubblewrap makes the small ones in its own memory. About 20 are left. | 16 ms |
| An agent that is root ran five programs to make two mounts and drop root | A thread makes the namespace, and `nsenter` enters it | 7 ms |
| bubblewrap reads the mount table again for each of 28 mounts | Links where the host has links, and plain files in `/etc` and `/sys` | 2 ms |

The changes were not timed one by one. Together they took the sandbox from 110 to 118 ms of CPU to 72, and its start to exit from 142 ms to 103 (`drills.bench.sandbox`).
With the vault's changes, and in turn with the old code, a job took 200, 147 and 125 ms against 198, 174 and 208. The first new run had 90 ms more in the agent's children, which no later
one had, and whose cause was not found. Seven more gave 99 to 126.

**The aim is missed.** On a quiet VM of 8 cores a job took 104 ms: broker 9, controller 4, agent 51 and its programs 40. Why the agent took more there than the 31 to 39 of the shared VM was not found.

## The floor, and what was not built

At the same load, a minimal bubblewrap around `true` took 21 ms and a Python with `ctypes` 19, so 40 of the 56 to 68 ms that those programs now take.

| Design | Would gain | Why not |
|---|--:|---|
| Process 1 in C | About 20 ms | It is the witness of rule 12 and the server of restart files. A second language there is a poor trade for jobs that run for hours. |
| Start the next sandbox during the capture after exit 85 | No CPU; up to 0.1 s of waiting | See below. |
| Keep one sandbox for many jobs | 40 ms | Jobs of different users would share namespaces. |

## Exit 85

From due to running again, a program with 32 MiB and no cost of its own took 0.22 s by exit 85, and 0.07 s when it wrote the same file and offered. With a mapped file it took 0.019 s.
So the pool adds about 0.17 s to a program that needs 1.3 s to save and 5 s to start. The loss goes with the root of the cost, so that is 0.02 points of its 1.7%, and 0.01 for a program that offers.
Whatever those programs lose beyond their floor is not lost between due and running again.

## With snapshots

On three cores of a busy machine, in turn with 40bde371, a job took 113, 117 and 125 ms against 127, 124 and 127. Nothing here was changed for it, and the aim is still missed.
Of the CPU, process 1 takes about 30%, bubblewrap 14%, and the agent and the servers half. Of process 1's 15 ms of imports, 7 are `json`.
Importing that later was not tried: a container's process 1 no longer sees the host's Python by then, and an upgrade may have replaced it. It would not reach 80 either.

## Against 0.4.0

In turn on five idle cores, bb86206a took 97, 102, 108 and 115 ms, and e6ae0a1 105 (with steal), 81, 78 and 90. These are the means of the last three pairs:

| ms | Broker | Controller | Agent | Its children |
|---|--:|--:|--:|--:|
| 0.4.0 | 8.3 | 3.8 | 33.8 | 36.7 |
| 0.5.0 | 9.7 | 4.6 | 39.4 | 54.5 |

So 18 of the extra 25 ms are in the sandbox. Under `perf`, on busy cores, process 1 went from half of the children's time to three fifths, and bubblewrap stayed at about a third. No function of ours stands out.
There a bare Python took 11 ms, 19 with `functools` and `contextlib`, and 25 with `json` too. Only a snapshot's process 1 imports those, and they are about two thirds of the sandbox's extra.
The floor of this design is 0.4.0's 80 ms. Doing without the three would give about 95, for our own copies of library code in the program that every snapshot depends on. We left it: 25 ms is 0.0003% of a job of two hours.

That profile ran beside 400 idle agents, and 15% of it was their BPF programs. Each agent hooks every fork, exit and signal of its machine, so a signal cost 0.13 ms. A desktop has one agent, but large drills on one machine pay this.

## Where 131 ms go

On three cores of an EPYC VM at a load of 35, before 0.6.0: the broker 16, the controller 7, the agent 36 and its children 72. Of those, process 1 takes about 48 and bubblewrap 18, of which 7 are its readings of the mount table.
A bare Python took 12.6 ms, and 28.7 with process 1's imports. Ours are 7 of them, `json` with `re` and `enum` 4.6, and `functools` with `contextlib` 3.4.
So doing without every library gives 8 ms, and a process 1 that cost nothing would leave 83. Nothing was changed: 80 needs that and less from the servers, for 0.0007% of a job of two hours.

A later profile, at a load of 35, gave 137 ms: 16, 8, 41 and 73. It found nothing large in the agent either. Of the time that its Python ran, starting bubblewrap took a tenth, its command line 9%, the core 5%, messages 6%, and no other step over 3%.
One change came of it. Process 1 now imports with the garbage collector paused: 30.7 ms against 33.0, as medians of 80 starts in turn, where a bare Python took 9.6. That is within the drill's noise.

## The idle agent

`python -m drills.bench.idle_agent` gave 0.40, 0.35 and 0.35% of a core with two jobs at 40bde371, and then 0.30, 0.29 and 0.31, side by side on a busy machine. The aim is 0.3.
Half of its event loop's time was the look, each second, at the priority of a job's sessions, which a host with cgroups does not need. That now reads one file for each session, and shares the clock's waking. The two changes were not timed apart.

# Displaced jobs share hosts

**Sharing makes waits shorter, and saves little or no time.** A displaced job now takes unused memory whenever that is quicker, and shares cores only after the sudden loss of a whole lab.
The targets are missed. After a lab's power cut the median job is down for 32 s, not 20, and 85 to 91% run within 5 minutes, not 95. Goodput with a backlog is 93%, not 96.

## The problem

Waiting for room is half of what a timetable costs ([teaching-week](teaching-week.md)). Jobs there ask for twice the memory that they use, so many hosts have idle cores and no slot.

## The design

| Question | Choice | Why |
|---|---|---|
| What memory is free | What the host's jobs have never used, less a margin each | The [memory budget](memory-budget.md) already measures it, often enough to give it back |
| Who may count on it | Only jobs under snapshots | No other can be saved at once |
| Who leaves when jobs grow | The latest guest, after a last save. Its next host must have all that it asked for. | Without the guests the promises fit, so no other job need ever go |
| The owner's memory meanwhile | A guest adds nothing to the cgroup of all jobs, and `memory.high` holds up a job that grows into the others' | Or the kernel would kill one before the guest was saved |
| The owner's cores | They are shared only under cgroups, or if all are lent | Nothing else bounds them |
| Time limits and usage | They count the part of its cores that a job is given | It is known exactly, though it favours a job whose neighbours are idle |
| How a broker knows | From the host's line in the directory | It takes no write to the ledger |

## Figures

All are simulated, on fe46a516 with only this change, so without saves at a reclaim or trials from drafts. The seeds are the ones that it was tuned on. Each figure is one run, and redone work alone
differs by up to a point between like runs. The simulator slows all of a host's jobs alike.

| Step | What changed |
|---|---|
| 1 | Memory, and cores up to two jobs each. A job that shares cores moves to a free slot. |
| 2 | Cores only if the host's jobs together lose no more than one job's speed. Guests also leave hosts that lack memory for captures. |
| 3 | A guest leaves room for the largest capture. One that shares cores moves to any idle cores. Other guests stay. |

`small-week`, Tuesday from 9:00 to 15:00, on seeds 101; 102.

| | Lost, % | Waiting for room | Sharing cores | Median down at a class, s | GB a host a day |
|---|---|---|---|---|---|
| Before | 12.5; 9.0 | 5.9; 5.9 | | 240; 204 | 114; 98 |
| Step 1, memory alone, seed 101 | **11.7** | 4.0 | | 196 | 142 |
| Step 1 | 13.0; 9.9 | 1.7; 2.0 | 5.0; 4.0 | 68; 79 | 158; 126 |
| Step 2 | 13.3; 8.9 | 1.9; 2.5 | 4.6; 3.0 | 73; 65 | 168; 126 |
| Step 3 | 13.5; 9.1 | 2.3; 2.9 | 4.0; 2.6 | 67; 65 | 156; 135 |

`small-target-full`, from 12:00 to 16:00, on seed 101.

| | Lost, % | Goodput, % | Waiting for room | Sharing cores | GB a host a day |
|---|--:|--:|--:|--:|--:|
| Before | 8.3 | 92.8 | 3.4 | | 185 |
| Step 1 | 15.8 | 89.7 | 0 | 10.3 | 317 |
| Step 2 | 12.0 | 90.6 | 0 | 6.2 | 291 |
| Step 2, with room for captures | 10.6 | 91.0 | 0.2 | 5.4 | 227 |
| Step 3 | 8.9 | 90.9 | 0.2 | 3.9 | 245 |
| Step 3, memory alone | 8.6 | 92.6 | 3.2 | | 210 |

`target-power-off`, on an eighth of the lab's campus alone, with links to match. About 100 jobs are hit. The hour of the cut, on seeds 101; 102.

| | Median down, s | Running within 5 minutes, % | Lost in that hour, % | GB a host a day |
|---|---|---|---|---|
| No sharing | 37; 150 | 80; 59 | 6.8; 10.7 | 154; 162 |
| Step 1, seed 101 | 30 | 96 | 7.4 | 202 |
| Step 2, seed 101 | 38 | 90 | 7.6 | 216 |
| Step 3 | 32; 32 | 91; 85 | 6.5; 11.6 | 220; 261 |

**The choice** is step 3, with cores shared only after a whole lab has gone without warning. There it cuts the waits of over 5 minutes by over half, at about the same loss. Elsewhere `shares_cores_after_any_loss` turns it on.
That mixture was not simulated as a whole, nor was step 3's memory alone on the week.

**On a real pool,** two hosts of one core each ran a busy job with a limit of 70 s. One host was killed, and its job ran on the other after 0.85 s. Both showed 50%. When the host was back the job moved in 4.1 s,
ahead of a queued one. Their limits came after 98 and 101 s, in which they had computed for 56 and 60 s. They were saved every 5 s, by an agent on the same core. `tests/acceptance/test_shared_hosts.py` has a guest give memory back.

## Wrong guesses

- **That sharing cores costs what waiting does.** Lost time is counted by job. The jobs that wait longest have several cores, and one of four cores slows all its neighbours by a third.
- **That a guest can wait for a whole slot.** A job that waits takes the first idle cores, and one that shared had passed them by. Step 3 mended that under a backlog, and not on the week, where the cause of the rest is not known.
- **That unused memory is free.** Captures and drafts were using it. Hosts write 13 to 25% more with memory alone, and drafts are older. Moving guests away for that gained nothing that could be seen, and was dropped.
- **That sharing would raise goodput.** Under a backlog, memory alone changed nothing. New jobs would have to be placed by what they use.

## Not checked

`memory.high`, `cpu.weight` and the limit on all jobs' cores have not met a kernel with delegated cgroups. Two jobs that grow fast at once can still reach the common limit, and one then goes back to its checkpoint.
So does a guest whose last snapshot is declined. Without cgroups, jobs can pass the lent memory by a guest's size until it has been captured.

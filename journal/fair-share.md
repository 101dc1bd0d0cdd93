# Whose job starts next, and where

## The problem
A few users submit most of the jobs, and nothing running is evicted. So the next free slot is the only thing to be fair
with. A newcomer behind 100,000 jobs should get one of the next ten, and a job that fits nowhere must block nothing.

## Whose turn
These were weighed by argument. Only the last was built.

| Option | Outcome |
|---|---|
| First come, first served | The newcomer waits for 100,000 starts. |
| Users in rotation | Equal starts are not equal slots: jobs of 30 hours end up with 15 times the slots of jobs of 2. |
| Past use, decaying | Needs a clock, a half-life and durable state, and is hard to explain in `status`. |
| **Fewest slots now for their shares, then served longest ago** | Follows from the job records, so a new leader has nothing to recover but the order among equals. |

In the tests the newcomer gets the very next slot, shares of 1 and 3 split 100 slots 25 to 75, and two users take turns
at a single slot.

Each user has a line for each kind of job (size, architecture, runtime, labels), and an array takes one place in it. A kind
that fits no free host is remembered for each campus until a host changes in its favour. With 150 users and 1,000,000 jobs
waiting, filling one opening took 0.2 ms, and filling 10,000 at once took 41 to 58 µs each, messages included (the core
alone, on a busy shared machine).

## Which campus
The one with the smallest share of its slots spoken for. Link use beyond 70% of the budget counts against a campus, by
the cube of the excess, and a full link weighs as much as a full campus. That threshold is a guess that has not been tuned.
The excess first counted in proportion, which [filled the campus with the smallest labs](lost-time.md#wrong-guesses).

A campus's openings do not say what they suit. Going by them alone, an array that one host suits would take them all and
be handed back. So a job is dispatched only against a place on a host that fits it, and a campus that hands one back is
not offered that kind for a second.

## Restores first
| Option | Outcome |
|---|---|
| Dispatch nothing while any restore waits | One restore that can use none of the free hosts stops the pool. |
| The same, for a few seconds | After that, every freed slot is a race that the queue wins, since the broker hears first. |
| **The queue gets only openings that stood free for 3 s** | Each slot is offered to the restores first. While one is stuck, a start is 3 to 6 s late. |

## One owner for reservations
The leader knew shares and guessed at hosts, while campuses kept hosts for waiting jobs in the order of their coming. So a small job that waited on a campus took the place that a large one had left ([990](bugs/990-shares-ignored-for-larger-jobs.md)).

| Option | Outcome |
|---|---|
| Send each waiting job's rank to its campus | By argument: ranks change with every start, and a campus would also need those of the jobs that are still queued. |
| Have the leader choose every host | By argument: it would need the links, copies and health that only campuses know. |
| **The leader reserves hosts, and names them to the campus with each job that must leave them alone** | No new message and no state on the campus. A controller of 0.4.0 ignores the field, and loses only the reservation. |

A host is reserved only when a job is about to be overtaken, and counts in its user's share at once. So fairness itself limits how many a user gets, and a pool without rivals idles nothing.
Campuses still keep hosts for restores, which have no turn to wait for, and clear disks of copies, which the leader cannot see.

`python -m drills.bench.shares` simulates the target pool's twin under a backlog, with 60 users of one size each. Those of large jobs come to a full pool. The table has hours 30 to 36, and each size's slots as a percentage of an equal share.

| Hosts that may be reserved | Churn, seed | Cores busy, % | 1 core | 2 cores | 6 GB | 4 cores | 15 GB | 8 cores |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Before | Yes, 2 | 97 | 59 | 145 | 80 | 185 | 145 | 213 |
| **15%** | Yes, 2 | 99 | 99 | 103 | 104 | 101 | 92 | 103 |
| 5% | Yes, 1 | 98 | 98 | 100 | 97 | 104 | 100 | 126 |
| Before | None, 1 | 96 | 90 | 96 | 97 | 117 | 104 | 170 |
| **15%** | None, 1 | 97 | 104 | 103 | 109 | 100 | 83 | 56 |
| 5% | None, 1 | 99 | 119 | 106 | 111 | 40 | 77 | 27 |

We expected the old design to starve large jobs. Here it gave them too much, and users of one core too little. We did not trace why.
Without churn the new one is slower to reach a share: a reserved host counts as hers while it empties, which takes most of a day for eight cores. The old one got there in a day, with as few as 89% of cores busy. With churn, returning hosts come empty.
The share of 15% was chosen on seed 1 without churn, and one or two users have jobs of eight cores.

With 4,000 hosts and 300 users, a round that reserved for every user took the leader 0.5 s. It now reserves for eight, in 0.06 s.

## What it does not do
Past use is forgotten. Where disk runs out before cores and memory do, one job of each size waits on a campus, in the order of their coming.

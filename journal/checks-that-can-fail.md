# Checks that can fail

## The problem

0.3.0 passed its own [history checker](history-checker.md) and [simulation](fault-simulation.md). A second record of its clients then showed
that it broke P1 under bit rot, P4 after a cold start, and rule 12 with one broken lab. The checks had two weaknesses. Each false alarm
had been answered with an excuse, and most excuses had no limit. And the faults were only those that the design had been built for.

## The excuses

Fifteen new forged records pass the old checks and fail the new ones (`tests/history/test_doctored_records.py`).

| Passed | Because | Now |
|---|---|---|
| A job that never saved again | It was left out, and `NaN > 5` is false | It waits for ever. Its end counts as its save. |
| An instance lost 19 s after a pause of 0.1 s | Any fault in its life excused it | A death or a reclaim explains it. A silence must have lasted 2 s, and ended within 5 s in which servers could hear the host. |
| Stalls of 14 to 27 s when a broker and a controller died together | Only a fault on one node was timed | Faults that begin together are one, and one machine's is held to the 5 s. |
| An uplink at 113% | Anything went for 10 s after a broker's return | No excuse |
| A holder whose copy had been rotten for a whole run | Any earlier damage excused it | Only damage within rule 4's time before the previous save |
| No holder at all, after any wipe | The wipe excused the whole status | The wiped host is counted as a holder, and the rest is judged as usual. |

**P1 in one principle.** Seven functions decided whether a holder had been let off, by three routes for three kinds of survey. Now a holder
must keep its copy until a later save is decided without it, and each kind of survey only says when its disk last changed. The one excuse left is `_harmed`.
The first version raised three false alarms in 3,460 claims: a survey that began before a save and ended after it was held to that save. A save
now binds a disk if it was decided before the survey began, and frees it if before it ended.

**Usage** is read once, at the end. A read makes the leader store its counts, so reading often would have hidden the minute that a failover lost.

## Mutants

The six old mutants patched private methods of the controller, and none tested rules 5 to 13. There are now nineteen, with at least one
for each of rules 4 to 13. They change messages on the wire, a host core's events and effects, a broker's batches or a record's
methods, so a rewrite of the controller leaves them alone. Each must be caught as the very rule that it breaks, so one that has lost its
effect fails its test. The price is that most add a misbehaviour, and do not take out the product's own guard.

## Faults that were never met

| Scenario | On 0.3.0 |
|---|---|
| `stale`: both holders rot once, and the runner dies 90 s later | P1 broken in 388 claims, and a job lost |
| `broken-lab`: 20 hosts can start nothing | 8 of 16 jobs held |
| `full`: every role's disk fills | Brokers exited five times |
| `flips`: bits flip in any file | A broker and two hosts never started again |
| `cold`: old and cloned folders after every node was down | No leader ever again |
| `--damage`, on the tree before the health record and the new accounts | Of 80 seeds, 13 blamed a job for one lab, and 21 lost usage |

- **A full disk is a tmpfs that is remounted at the size of what it holds.** Filling one would take its whole size in memory.
- **A flip goes into a byte that is not zero.** Most of etcd's log is preallocated zeros.
- **`--damage` is a mix of its own,** because another kind of fault in the default mix would change every seed that is kept as a regression test.
- **The simulation cannot test rule 4 itself,** which the store enforces. It imitates rot that spreads through shared blocks, to test how the cores repair it.
  Brokers' folders and flips in the ledger are also below the cores, and are left to the real drills.

## The input that rotted on three brokers

`rot` with seed 6001 held a job of 0.3.0. The drill rotted a shelf on two brokers if all three had it whole. But a new upload takes its common parts
as hard links to an older one's, and is acknowledged once two brokers have it. So rotting the old shelf on those two destroyed every copy of the new
one. Done by hand on a pool of 0.3.0, with the third broker down during the upload, that holds the job with the same words. Links that differ between
brokers have the same effect. The failed run's disks were not kept, so which of the two it met is not known. Two more runs of that seed, one rotting only inputs, did not meet either.

The drill was wrong, since nothing is promised when every copy is destroyed. It now follows inodes, and flips a bit only if each blob of each shelf that it would hit stays sound on a spared
broker. That also lets it hit a shelf that is already damaged, which the old one skipped.

## What the stricter checks found in new code

| Finding | Cost | Found by |
|---|---|---|
| A broker whose clock jumped ahead deleted every kept checkpoint | Saved work | 1 seed in 300 |
| The work at risk stood still while a campus was cut off | A wrong figure | `mayhem` |
| A new leader charged the gap at stale rates, and by two clocks | Up to 90 s too much for each job | 14 seeds in 300 |
| A flipped bit in a format marker stopped a node for good | The node | `flips` |
| A job that is held because a clone denied its twin's copy stays held when the twin returns | Time, until it is released | 1 seed in 300 |
| A sound host is rested after one kill and two failures of jobs that fail anywhere | Time | 1 seed in 1,000 |
| A job with no retry left fails on one host that can start nothing | A wrong failure | 1 seed |
| A broker with a flipped bit in its certificate starts, and does not say so | Time | `flips` |
| A leader and a controller that lose power together hold up a save for 6 s | Time | `machines` |
| After one failure on a sound host, a job is tried only in a broken lab, with doubling waits | Minutes | 2 seeds in 1,000 |
| A job stays stranded for holders that are back, after their clones came and went | Time | 1 seed in 1,000 |

All are fixed but the held job, the rested host and the 6 s. Two of them came to pass by luck of timing, so they were traced on the trees where they failed, and each has a scripted test.
In the wrong failure (730158, `--upkeep`), the job's own exits on the other hosts were counted as failures to start. The stranded job (3102573, `--damage`) waited for the copies that two
refused clones had listed, for ever after the clones had gone.

## Runs

On a shared 32-core VM at loads of 20 to 55, two at a time, while the product changed.

| Scenario | Seed | Product | Verdict |
|---|--:|---|---|
| mayhem | 81101 | 149c395 | **Work at risk** |
| resume | 81103 | 1923e24 | **Usage**, before the new accounts. All 32 cancelled jobs resumed rightly. |
| flips | 81104, 81114 | 751e7bc, b5a8b46 | **Format markers** |
| flips | 81115 | 63a700a | **The certificate** |
| machines | 81110, 81123 | 266930d, a762f8b | **Saves of 5.3 to 6.0 s,** after 4 of 10 power cuts |
| stale | 81102, 81125 | 6a21ce0, 927e8cf | Held |
| cold; full; broken-lab | 81108; 81107; 81109 | 941e62e; c1255f7; 480b1ec | Held |
| signals; hosts | 81105; 81106 | e54357f | Held |
| rot; paced | 6001; 81118 | bde9087; e78b6d3 | Held |
| mayhem; decay | 81121; 81117 | 9bc4c81; cebe7e5 | Held |

A run of `decay` and one of `cut-off` gave no verdict, because the reader of disks was older than the store's format.

| The simulation | Plain | `--upkeep` | `--damage` |
|---|---|---|---|
| 480b1ec, from seed 3000000 | 1 of 1,000 failed, and the check of usage crashed in 2 | 0 of 700 | 0 of 800 |
| b1e2a45, with the new controller, from seed 3100000 | 0 of 1,000 | 1 of 1,000 | 3 of 1,000, and hundreds of clones passed for a loop in 1 |

## Left open

- The 5 s is not checked when faults overlap, so there a job that stops saving is caught only if it does not finish.
- The oracle lets a clone that lacks a copy speak for its twin, since the pool cannot tell it from an old disk.
- A flip in a node's settings or keys stops it until they are put back.

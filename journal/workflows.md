# Workflows: jobs that wait for others

## The problem

In 0.4.0 a workflow was a script on the researcher's laptop. In a trial, an intermediate of 1 GB took 17 s to make, 12 s to fetch and 15 s to submit again, and then counted twice towards the quota.

## The design

- **Only earlier submissions can be named,** so there are no cycles.
- **A waiting job is an ordinary submission that is not yet in the line,** so it is as durable as any.
- **Readiness is derived from the parents' records.** A counter in the child, lowered as each parent ends, would need a write that spans two jobs. Here a new leader just reviews every child.
- **Each task is decided by its earliest run that has not failed.** A rerun has a higher number, so a success decides for good, and a child sees a rerun's results under the first id.
- **When the child stops waiting, a digest of the list of its parents' results is stored.** Each host checks the list against it, and those results cannot be removed until the child is over.
- **An array's results are one mount.** A job may have only 64, so the host lays the jobs' indexes and parts end to end as one bundle. Nothing is copied in the vault.

The alternatives were ruled out by argument, and not built.

## What failed

**A path that the parent had not made** was first an error while preparing. The child was tried on every host again and again, and then held, where `rerun` cannot reach it.
Counting it as a failed start was tried next. That ended it after three tries, with 31 s between two of them in one run, and blamed sound hosts. It now has a cause of its own, `bad_inputs`, which is final at once.

**Gathering 10,000 results took a request for each.** In the sweep drill the gathering job had not started two minutes after its last parent ended, since its host was killed before each attempt finished, and the run was stopped.
Small results now travel 200 to a request. An undisturbed host then needed 23 s to start the job, at a load of 77 on 32 cores. A profile put most of that in making and checking files on the host.

**Part of an array passed for the whole.** A removed job stopped counting, so that its owner could let a held child go on. But a reader that was submitted after any removal, even of a success, silently got only what was left.
Seeds 60000380 and 60005188 found it. We first blamed the check and reworded the manual, which left the wrong answer in place.

| Removal | Now |
|---|---|
| Before the reader is submitted | The submission is refused, with the removed jobs' ids, unless a rerun stands for each. The ledger does not keep how a removed job ended, so this holds for failed ones too. |
| While the reader waits or runs | As before, a success cannot be removed, and removing a failure lets the reader go on. |
| Before the reader's rerun | It reads exactly what its first run read. If that run was cancelled while it waited, the rerun is treated as a new reader. |

An input such as `job:17.{task}/PATH` is still taken, since a job whose own file is missing fails. So is `--after`, which reads nothing.

## Evidence

`python -m drills.batches workflow` passes 1 GB from one job to four, and 1 GB from those to one. Each stage prints the hashes of what it read and wrote, and no two runs of a stage write the same bytes.

| Seed | Load on 32 cores | Busy hosts and leaders killed | The stages, in seconds | Quota used |
|---|---|---|---|---|
| 646151, before snapshots were the default | 47 to 77 | 3 and 2 | 39, 51 and 81 | 2 GB |
| 453811 | 118 to 157 | 7 and 4 | 41, 67 and 168 | 2 GB |
| 255302, on three cores shared with two other pools | 39 to 56 | 13 and 7 | 41, 106 and 354 | 2 GB |

In all, each stage read exactly what the one before had committed. After submitting, the drill only watches.

The history checker's `promises-workflows` mends and gathers sweeps while nodes of every kind fail. Every check held in two runs (seeds 743717 and 267626), with 39 faults each and 11 gathered sweeps in all.

`python -m drills.chaos --workflows` checks every start and every reading against the ledger, and `tests/chaos/test_workflow_faults.py` shows that it objects when any of five safeguards is taken out.
Its first runs failed for two faults of its own: its users forgot a parent whose removal was refused, and reran without end.
Of seeds 0 to 499, four then failed the check that a job which could start does. That check left out a snapshot's room for memory, and they pass since it counts that. Seeds 500 to 799 then passed.

## Left

- A review looks at all of a child's parents. Ending 10,000 single parents of one child took 38 s in the test harness, on the loaded machine. An array is one parent, so it does not pay that.
- A job can wait for 10,000 single jobs, but can read only 1,000 of them as inputs and 64 as data. To gather more, make them an array.

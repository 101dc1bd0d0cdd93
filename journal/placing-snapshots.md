# Placing snapshots

A checkpoint of files resumes anywhere. A snapshot needs the OS release of the host that took it, and a CPU with all of its instructions and the same
saved registers. With five CPU classes, a lost job can use between 5 and 35% of the pool.

## What is bound: the job, or the checkpoint

| Option | For | Against |
|---|---|---|
| Bind a job at admission, as a VM's flavour is | The queue can count places for it | An array of 10,000 would use one class, and leave 65% of the pool or more idle |
| Bind it at its first save | One field that never changes | Wrong. A job that moves to a CPU with more instructions may start a program there that uses them. |
| **Bind each checkpoint to the host that took it** | It is a fact, and needs no rule | A job can drift towards a rarer class, and never comes back |

The save records the platform, and the broker's signature covers it. A holder of 0.4.0 drops the field from what it keeps, so its word cannot bring a
snapshot back into a recovered ledger as if it were files. The broker checks each claim again, whatever the controller thought.

The controller has two platforms to choose from. Holders and moves serve the *next* save, so while the runner is at work they go by the runner's.
A restore goes by the saved one. With the saved one for both, a job that had just come from an older CPU would book a slot there for a move, save, and be refused.

## Where a job starts

A host whose snapshots no other lab could resume could be barred, or only avoided. It is avoided, by 1,200 to 2,400 expected seconds, and so is used last.
By the reference pool's churn a job that has only one host waits for it 5% of its time, where a job in the queue loses all of its time. Those weights are reasoned, not measured.
The broker still chooses a campus without looking at classes.

Holders come from labs that could resume the job, unless only a farther or riskier place has one.

## A restore that fails

It counts as a failure to set the job up, which [health](health.md) already knows: other hosts and labs are tried with the same checkpoint, no retry is used, and after
six labs, or all that suit it, the job is held with the engine's words. Nothing leads back to an older checkpoint or to the inputs.

A rerun from another job's snapshot is a new job with a platform. The broker's queue has one demand for a whole array, whose tasks may have saved on
different classes. So the campus that gets such a job treats it as a restore, and finds a host on any campus. It still waits behind the real restores.

## Jobs that name no kind, while a pool is upgraded

A host of 0.4.0 cannot take a snapshot, and upgrading thousands of desktops may take weeks. Three rules were weighed, and only the last was built.

| Rule | Why not, or what it costs |
|---|---|
| Give every new job `checkpoint = "snapshot"` at admission | No new job would start until hosts were upgraded. |
| Do so once two labs can take snapshots | A pilot in two labs would leave all other hosts idle. |
| Let old hosts run such a job until it has a snapshot | There it is protected only as in 0.4.0. `status` says so, and naming the kind keeps a job off those hosts. |

Servers of 0.4.0 drop a snapshot's platform, so a new host runs nothing under them. In `drills.upgrade --old e6ae0a1`, all 55 jobs were right.

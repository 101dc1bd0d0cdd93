# Deleting jobs' safe points

## The problem

Under `checkpoint = "files"` a job said when its files were consistent, and the host saved them while it ran on. The job's word covered one process. It said nothing of a buffer, a worker in mid-step, a filter or a message on its way.
Two releases added watches for these: of filters, of the offering process's company, and of ends that followed a save. Each mended a case and bred another. Thirteen bugs stayed open, each a success with a wrong answer.

## The options

There is one program for each of the 13 bugs, and each that still ran lost its host. Each row is one run.

| Way | Wrong successes |
|---|---|
| Safe points, as in 0.5.1 | 13 |
| No pool: killed at an offer, and started again | 13 |
| Exit 85 in place of each offer | 10, and the same 10 with no pool |
| **Snapshots** | **1**, which repeats the same ten lines in a loop outside the pool ([209](bugs/209-guard-on-state-is-fooled.md)) |

Snapshots with a fallback to files would have kept every bug and every line, so that was not built.

## The choice

- `"files"` is another name for snapshots. Offers are answered at once: by the reaper, by a thread of process 1 where there is no reaper, and by an empty file. `guest.py` went from 228 lines to 67.
- `"exit"` is HTCondor's contract and nothing more. The first trial failed a job that had seen `TIDEPOOL_DUE` and then ended with 0. That also fails a sound job whose last step looks, so it went.
- The broker tells controllers and hosts `"snapshot"` for `"files"`. Otherwise a host of 0.5.1 would go on saving files, and would fail a job whose checkpoint a new host had made a snapshot. Such a host would take `"exit"` for snapshots, so only hosts that offer it get those jobs.

| What stays | Why |
|---|---|
| The watch on a hidden exit 85 | Without it `prog \| tee log` succeeds half done. |
| The last lines of logs, noted at exit 85 | Without them `prog >log` succeeds with a short result, where it now fails aloud. |
| The stamp of a look at `TIDEPOOL_DUE` | It judges nothing now. It times a job's own saving and its new start, which set the interval. |
| Real offers, and the freezer | A VM's monitor needs them. It offers by `TIDEPOOL_FD`, so the socket that `guest.py` used went. |

## Exit 85 under snapshots

A checkpoint between two sandboxes had no table of identities, so folders changed their order ([9101](bugs/9101-exit-85-changes-a-folders-order.md)). Process 1 now kills what is left, lets the agent judge the run, and starts a new reaper and command.
The reaper could have done that itself, but those in stored snapshots have neither the command nor the output's pipes. Four things went wrong on the way, the first three only after a restore.

| Seen | Cause | Fix |
|---|---|---|
| `Cannot allocate memory` at the start | The fork needs a shim, and had inherited process 1's own mappings at that place. | They are left out of forks. |
| Process 1 had no children | Only its second thread has the job's filter, and the first waits only for its own. | A second fork makes the reaper an orphan, which the first thread adopts. |
| A hang, or a zombie in the snapshot | The wait for that fork took the stop that was meant for the shim's thread. | It waits once the fork has ended. |
| A job of 18 s was never saved | The exit had been its save. | The new start brings a snapshot forward, at most every 5 s. |

## What users lose

| Loss | Measured |
|---|---|
| Small saves | For a job with 128 MiB of changing scratch memory, a delta of 254 bytes became 84 to 123 MB. Those of `training` grew from 0.05 to 0.37 MB, and those of `heat` not at all. |
| Quick restores | For a program that writes all its state, [a restore took 1.1 to 2.0 times as long](snapshots-against-files.md), and a pause 0.2 to 1.0 times, before this release's tuning. |
| Saves where snapshots are declined | A job with a System V semaphore stayed at its last checkpoint of files, number 14, while its neighbours reached 20. `status` says why, and names `"exit"`. |
| State that is written only when due | `fetch --checkpoint` lacks it, and warns. |
| Other CPU classes, hosts with no engine, and `io_uring` | A program that had used `io_uring` as a job of files now finds that it has none. The others were not measured. All need `"exit"`, as does a save at exit 85 that must resume anywhere. |

The way out of each is to exit with 85 when a save is due. Such a job pays for a new start at each save, and keeps the ten wrong answers that it has outside the pool.

## The upgrade

Six jobs of files ran on a pool of 0.5.1 with four hosts: saving in the background, when due, by exit 85, by the descriptor, into a log, and with a semaphore. The broker and the controller were upgraded under them.
Then a host was killed five times, and they came back as old, new, new, old and old. All six jobs succeeded with each of their 300 steps once. That was one run.
The list of logs' last lines in such a checkpoint is moved out of `/work`, and still counts. For lists of 0.4.0, see [2555](bugs/2555-old-log-is-read-before-it-is-refilled.md#the-fix).

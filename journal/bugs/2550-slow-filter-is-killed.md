# 2550: a slow filter is killed, and its job succeeds

State: fixed, since [a job succeeds only if none of its processes had to be killed](../all-processes-end.md) and [a daemon must be unable to do more](#a-daemon-must-be-unable-to-do-more). The other sections are from before that.

**Found by** independent testing of the fix of [216](216-leftovers-at-the-end.md), on a real pool. In `seq 100 > >(report)`, the filter read everything and then needed 40 s. The job succeeded with no output.
Only `history` named the process that was killed. 0.4.0 gave a filter 10 minutes.

**Cause.** Leftovers get 30 s. One counts as an unfinished filter only if it has unread input, or a file of `/work` open for writing. This one had neither.

**Fixed.** Only stdin was looked at. So a filter that had opened a FIFO by name was killed in the middle of its input, and its job succeeded too. A FIFO of the job's that a leftover only reads now counts as its input.

**The rest.** A filter that has read everything has the same descriptors as a monitor that inherited a drained pipe.

| Tried | Outcome |
|---|---|
| Take both for filters, while anything reads their stdout | No lost output. But `seq 100 \| python3 train.py` with a monitor waited 10 minutes and failed, which is the other half of 216. |
| Do so only if the leftovers use over 5% of a core | Chosen. A filter that computes gets 10 minutes, and then fails its job. |

A second reader found two more cases. Jobs give way to the owner, so a filter may compute and get no CPU: one that is runnable at every look now counts as busy.
And one that has closed its FIFO has no input to show: a file of `/work` that is open for writing now suffices while the leftovers are busy.

A filter that only sleeps on what it has read was at first still killed after 30 s, where 0.4.0 had waited. Nothing tells it from a monitor that inherited a drained pipe.
But waiting and failing are two decisions. Now both get the 10 minutes, and neither fails its job. So such a monitor ends its job 10 minutes late, and not 30 s.

**Weighed, and not built.** A pipe's access time would say whether it was read since the process began, but only to a clock tick, and a restore loses it. The counts in `/proc/PID/io` include the loader's reads.

**Tests.** `tests/runtime/test_leftovers.py`.

## It was not fixed in 0.5.0

**Found by** independent testing of jobs' ends. `solver &` with no `wait` was killed while it computed, and the job succeeded. So were a loop between two files, a writer through `mmap`, and a filter with no stdout.
A process that was killed after exit 85 was named nowhere.

**Cause.** All the rules above judged from one look at descriptors.

**Fix.** The host compares the kernel's counts of CPU time and of bytes read and written from look to look. While any process works, the job goes on, within its limits. Only a whole grace period of nothing ends it,
and no time counts while a snapshot or unsent output holds the job up. The reaper now stays until the last process has gone, with the command as its zombie, so snapshots go on and keep the exit code.
A command that has failed is not saved, since a retry would start from there.

**Failed attempt.** At first nobody read process 1's answers during the wait, so the first snapshot hung.

**Cost.** A monitor that keeps a log cannot be told from a slow worker. It now keeps its job for an hour and then fails it, where it was killed after 30 s. A process that spins keeps the job until its time limit.
A job of files is not saved after its command's end. A restore forgets the name of an idle process that was killed at an earlier exit 85.

**Tests.** `tests/runtime/test_leftovers.py` and `tests/snapshot/test_snapshot_contract.py`.

**Wrong turn, found by independent testing of this fix.** Any byte counted as work, so a watchdog's `$(date)` kept its job, and so did each waking of an undumpable `gpg-agent`. A write now counts only if the job's files or output have changed,
and a script's read of a few bytes only from a file or a piped stdin.

**Snapshots of 0.5.0** hold a reaper that leaves with the command, so their leftovers were not saved, and `save` waited for the job's end. After a restore, process 1 now has that reaper execute today's. The job "leftover" of `tests/snapshot/released_jobs.py` shows it.

**Moving files,** as independent testing of the core found, raises no count of bytes, so such a loop was killed as idle. The host now looks for changed files whenever a leftover has run.

**Failed attempt at the rest.** The host waited for any leftover that was in a timed sleep. A forgotten watchdog, `(sleep 5; echo TIMEOUT >result) &`, then overwrote a sound job's result, and the job succeeded. It makes the same calls as a worker that rests.

Independent testing of that found that a poller's lock file then kept its job. Without a written byte, only changes of names and modes now count.

## A daemon must be unable to do more

**Fix.** To have detached no longer excuses a process. Every thread must also wait with no timeout, with no timer or handler for an alarm, and so must all the other leftovers, since only they could wake it (`drivers/sandbox/daemons.py`).
A `sleep` that nobody waits for counts too. Any other is waited for like any leftover, so a worker that rests now delivers its result, and one that rests for an hour fails its job.

**That fact alone was too strict.** `gpg-agent` wakes every few seconds, as does Python's `http.server`, and an ordinary user cannot read the calls of an undumpable process. Each use of `gpg` would have failed its job after an hour.
So a daemon that listens on a socket is excused as well, with its descendants: its clients are gone.

**Cost.** A detached monitor that loops over `sleep`, with its output at `/dev/null`, now fails its job after an hour, as one that had not detached did already.

## To listen is no excuse

That left a worker that detaches, rests for 30 s and listens, or runs under one that does. Its job succeeded without its result.

**Fix.** A socket excuses nothing. The few servers that tools start unasked, and that wake by timers, are known by their executables: GnuPG's, `ssh-agent`, `dbus-daemon` and `Xvfb`. Their children are judged like any process.

Reading the rule again found four more ways to lose a worker. Each has a case in `tests/runtime/test_leftovers.py`.

| A waiter that could still be woken | Now |
|---|---|
| By `SO_RCVTIMEO`, in an `accept` or a `read` | That counts as a timer. |
| By an alarm with no handler, which `sigwait` takes or which kills its child | The host has each process call `getitimer` under ptrace, once all else says that they are spent (`freezer/alarms.py`). A guest's root reads `/proc/timer_list`. |
| By the exit of an orphaned `sleep` that holds its pipe | `sleep` and `tail` are excused only if no waiter is left beside them. |
| By a neighbour, between the looks at the two | No thread's count of switches may change during the whole look. |

The true answer about alarms also ends what [11181](11181-idle-helpers-fail-their-job.md) left: a bash with a trap no longer fails its job.

**Wrong turn.** After the question, a `poll` went on as `restart_syscall`, which says nothing of its timeout, and its job failed. It is now made afresh.

**Rejected, on paper.** To excuse a timed wait on the listening socket itself would keep `http.server`, but a worker can rest in just that call. SIGTERM proves nothing, as a worker may exit with 0 at it.

**Cost.** Any other detached server that polls, such as `python -m http.server` or Redis, now fails its job after an hour unless the script kills it. So does any daemon but those few on arm64, where the host cannot ask.

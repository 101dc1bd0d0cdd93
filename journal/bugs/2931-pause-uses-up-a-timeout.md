# 2931: a snapshot's pause can use up a program's own timeout

State: partly fixed. A wait in the kernel is spared. A timer, or a timeout that a program checks by its clock, can still fail a sound job or change its answer. What is left is a [known issue](../../README.md#known-issues).

**Found by** [a test of Open MPI](../tests-that-failed-by-chance.md) under constant dumps, twice. `mpirun` said that a rank had not finalized, and exited with 1. On a real pool, independent testing saw a job succeed with 2 tasks of 200 timed out.

**Cause.** A job's monotonic clock runs on while it is frozen. So one process can time out on another, though neither has run. A segment on loopback that is dropped in the pause also seems to come later than the pause's end.

**Tried.** Linux refuses new offsets for a time namespace that has had a process (EACCES), and a new namespace for a process with threads (EUSERS). So only a restore can set the clock back.

**Built, and failed.** [A patch](../../experiments/hidden_pauses.patch) gives every job the shim from its start. The shim takes the pauses from the steady clocks, and adds them to the deadlines of futexes, sleeps and timers. This bug's own test then passed, but:

| Check | Result |
|---|---|
| The job of 200 tasks and 400 processes | One task still timed out, after 1.7 s. The likely cause is that the engine stops and frees processes one by one, while their one clock can stand only when all do. |
| `alarm(2)` and a `poll` of 2 s, through a pause of 2.5 s | Both ended after 0.2 s by the job's clock. No wait ends early without the patch. |
| 145 tests of snapshots | Nine kinds of wait were wrong in one, and a restore with a timerfd crashed in another. |
| A reading of the clock in Python | About 500 ns, against 58 |

The early ends could be mended by moving every armed timer in every pause. The first row would remain, and jobs that are never restored would get all of the shim's limits. So the patch was left out.

## Attempt: a restore in place

[An experiment](../../experiments/restore_in_place.py) kills the job after its snapshot, and restores it with its clocks set to the moment of the freeze. A time namespace is fixed before its first process, so the restore's own time still counts.
A second variant therefore starts the clocks 6 s earlier still, and holds the job until they have caught up. One run each, on four cores at a load of about 50:

| Job of 400 processes (of one) | Step of the monotonic clock | Of the wall clock | An alarm of 8 s rang after |
|---|---|---|---|
| Resumed, as today | 7.2 s (0.5) | 7.2 s (0.5) | 8.0 s (8.0) |
| Restored | 2.5 s (0.4) | 8.4 s (0.8) | 8.6 s (8.3) |
| Restored with that lead | 0.05 s (0.01) | 13.9 s (6.6) | 2.5 s (2.2) |

A plain restore still uses up a timeout of 1 s. The lead hides the pause, but timers run while the job is held, and a thread that was in no call ran at once, with its clock set back.
Those two could be mended in the engine. These could not: the lead must be guessed before the restore, every timeout by the wall clock meets twice the pause, and the host needs a second copy of the job's memory, when the longest pauses are on hosts with no room. So it was left out.

**Test.** An expected failure in `tests/snapshot/test_letting_go.py`.

## A wait for something that stood still too

This part is fixed, and with it the job of 200 tasks: none timed out, through a pause of 5.3 s.

**Fix.** The clock cannot be stopped, but any wait may end late. After a pause of 0.1 s or more, a timed wait that had less left than the pause keeps all of it. One with over three pauses left keeps its deadline, and those between get a part. Processes that wait for something are let go last.
A wait until a certain time has its deadline in the program's memory, so it is made again under ptrace with a later one. After a restore that is done only for the monotonic clock.

**Wrong turn.** At first sleeps were not prolonged. In `drills.unchanged`, CPython's `test_map_timeout` then failed: its timeout of 5 s no longer came before the end of a sleep of 6 s.
Independent testing of the fix found two gaps: a restore started its deadlines before it let the processes go, and locks that pass on priority and `futex_waitv` were left out.

**Rejected.** Adding every pause to every wait would let a long one grow without bound against the program's timers.

**Cost.** Each pause near its end makes a wait or a sleep later by up to that pause, while timers keep their time. While one with a deadline is prolonged, its thread wakes up to 10 ms late and cannot be traced by the job.

**Test.** `tests/snapshot/test_spared_waits.py`.

## A wait that began afresh

This part is fixed. Independent testing of jobs' ends saw a `poll` of 10 s end after a sleep of 13 s.

**Cause.** Linux does not say what is left of most timeouts, so the first snapshot that met one started it again.

**Fix.** Just before it interrupts a thread, the engine reads from /proc's `sched` when that last ran. The time is believed only if the thread has not slept again by its stop. A kernel without that file behaves as before.
A thread that wakes in those microseconds, and is stopped on its way into another timed call, would end that one early. We have not seen it.

**Test.** `tests/snapshot/test_unharmed_waits.py`.

**Cost.** Four reads of /proc and a change of CPU for each waiting thread, in the pause.

## How late a wait can end

Seven kinds of wait of 6 s were saved after 3.5 s and restored. All ended after 6.4 s, so they lose only the time of the save and the restore.

A `poll` that its own job had stopped and continued after 3 s ended after 9.4 s. The scheduler knows only when a thread last ran, and Linux shows no other record of the call's start or deadline. So a wait that is woken before its first snapshot, and goes back to sleep, loses the time until then. Mending that means catching every timed call as it begins, which needs the shim from the job's start, as above. An expected failure in `tests/snapshot/test_unharmed_waits.py` shows it.

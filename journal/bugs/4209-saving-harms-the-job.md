# 4209: saving harms the running job

State: fixed. "Knocking" and what follows it are today's design. The judging by files' times and by timing, which earlier ones describe, is deleted.

**Found by** independent testing of snapshots.

| How it showed | Cause | Fix |
|---|---|---|
| An undumpable process's write returned 65,536. | /proc refused an agent that is not root, and any error was read as "nothing is left". | Memory and descriptors are reached by calls that need only a tracer's rights. Any other error loses the instance, unless the thread is dead or the call's memory is bad. |
| A raw terminal's read returned fewer than VMIN bytes. | It was not known as a transfer. | Its rest is read, with `poll` for the timer between bytes. |
| A writer made a plain file in place of a FIFO that had been moved. | A restarted `open` looks its path up again. | See below. If the FIFO moves just as the dump begins, the instance is lost. |

**Test.** `tests/snapshot/test_unharmed_waits.py` and `test_fifo_waiters.py`.

## A FIFO that has moved

Linux does not show which FIFO a thread is opening. But the scheduler says when the wait began, a FIFO that was born later cannot be the one, and a move leaves a ctime. If just one older FIFO has moved, the `open` is made again with its new path, under a tracer, after a dump and after a restore. If no older one is left, the thread waits for a signal, as it would have. Otherwise the snapshot is declined.

**Rejected.** Opening the other end would tell for certain, but it ends the wait, and no tracer can catch a call's end without first interrupting it.

**Cost.** While such a wait lasts, each snapshot walks the job's folders up to four more times.

**A deleted FIFO.** The times are the same if the awaited FIFO is deleted and an older one is moved, and the thread then got that one. So a FIFO that has changed during the wait must also seem to be awaited, or the snapshot is declined. No descriptor may have it, no thread may wait for it under another name if it has moved, and it must already have a pipe.

Only time shows the last. An `open` for neither reading nor writing fails without effect, about 1 µs later if Linux first had to make the pipe. On a scale from a pipe in use (0) to an unused one (1), an awaited FIFO measured at most 0.23 and another at least 0.95, in 12,000 trials on ext4 and tmpfs at a load of 87. Comparing low percentiles, and not the medians of pairs, had declined 2 of 24 sound cases. Independent testing of the fix found that two names had also declined a FIFO that never moved.

On another day a new pipe took only 0.2 to 0.4 µs, and 4 of 120 sound cases were declined. The first of the three calls in a round was slower, whatever it opened. Controls on the same file system changed nothing.
Each call is now made twice, and the second is timed. An awaited FIFO in a sandbox then measured at most 0.47 in 360 trials, and an unused one outside at least 0.85 in 1,200. The line between them moved from 0.6 to 0.7.

So two sound states are now declined while the wait lasts: a moved FIFO that is awaited under two names, and a changed one that a process has open.

**Where no time tells.** A new FIFO that took the name within 20 ms of the wait's start passed for the first. So did an old one whose folder took the other's name, at any time. Now the FIFO at the path is timed too. If it has no pipe, and another seems awaited, the snapshot is declined.
Both are required, so that a host on which the timing misleads declines no ordinary waiter. It costs 1,800 failing calls for each awaited FIFO, before the pause.

**Limit.** Such a FIFO still passes for the first if it is itself open or awaited, or the first is open or deleted. An expected failure shows the first of these.

## Locked files

A capture opens a file or folder that its owner may not read through a small process in a user namespace, and changes no mode. Root's changes none either.

**Cost.** One more process in each capture of a job that has such a file.

Linux checks the right to search at each look-up, whoever opened the folder. So in a folder that may not be searched, that process also hands over a descriptor for each name.

## Waiters that have gone astray

Declining every wait for a FIFO ends the bug, but failed 11 tests of sound jobs. Sending the job back afterwards costs more than declining just the snapshot that would do harm. So before a dump, the FIFOs that seem awaited are compared with those that the waiters would open again.
If a waiter's has no pipe, or an awaited one is nobody's, the snapshot is declined. That must show three times over the same waiters, and each time the timing must tell a FIFO of the agent's own rightly, open and closed, on the same disk. A host whose timing misleads thus still declines nothing.

That ends the cases in which only the new FIFO is in use, or the first is open or deleted and the new one is idle. While a wait lasts, each snapshot walks the job's folders once more and times each FIFO.

**Left.** If the new FIFO has a pipe anyway, and the first is deleted or has one too, nothing that a process can see differs from the sound case.

**Not tested.** A BPF program at the entry of `fifo_open` would note each thread's inode, and so tell for certain. It is in [a patch](../../experiments/fifo_opens.patch). Our kernel refused to load it, even for root, so it has never run. Finding the function took 0.09 s, which every agent would pay.

## Knocking

The kernel does tell which FIFO a thread waits at, by whom it wakes. The engine now spares each thread that sleeps in such a wait, and holds all the others first. The agent then knocks at the FIFO that each waiter's path names, and if that wakes nobody, at the job's other FIFOs. A waiter that no knock wakes is at a deleted one.

A knock is one `open` for reading with `O_NONBLOCK` and `O_DIRECT`. Linux opens the FIFO, refuses the flag, and closes it again.

| Waiter | What a knock at its FIFO does |
|---|---|
| A reader | It wakes, finds no writer and sleeps again, which its count of context switches shows. |
| A writer | Its `open` succeeds. An inotify watch with `O_ASYNC` signals that very thread from within the call, so its tracer has it before its program runs. The descriptor is checked and closed, and the thread is parked as if it had been interrupted. |

So the earlier belief was wrong, that no tracer can catch a call's end without interrupting it. The knock's own `open` fails, and so raises no event.

After such a dump every thread is parked, and the waiters are let go first. Until now a process that was computing ran on at once, and could find a waiter missing or take its FIFO's name.

| Option | Why not |
|---|---|
| Hand each `mknod` to process 1, and follow every FIFO's names with inotify | Not built. A signal can call a handed-over call off, so `mkfifo` could fail with EINTR. Each call-off also counts as a possible exit with 85 (7302), so a snapshot could fail a loop of `mkfifo`. |
| Watch every folder | A FIFO can come and go before a new folder is watched, and each file that a job makes would cost an event. |
| Knock before the dump, while the job runs | Another writer could slip through the knock, and a wait that began after it would be unknown. |
| Catch the writer with a breakpoint, or by sharing its core | The first changes code that other threads run, and the second is a race. |

**What cannot be known.** The snapshot is declined, with the waits unharmed, if several writers wait and one's FIFO has moved or gone, since a knock would let the wrong one through. So it is if the job would hear the knock, by inotify or `O_ASYNC`, or the FIFO is on a read-only mount, where others may use it.
If a writer turns out to be at another writer's FIFO, or two have one path and different FIFOs, a wait has been ended, and the job goes back to its last save.

**A waiter that is awake.** Closing another descriptor of its FIFO wakes a reader for a moment, and the engine then takes it for a thread that runs. So the job is sent back if the engine has interrupted the `open` of a thread that it did not spare, unless that thread was in another call when the snapshot was asked for, or has read or written since. Such an `open` is as young as the snapshot, and is made again like one that had yet to begin.
The price is that a tight loop which only opens and closes FIFOs can be sent back.

**Wrong turns.** A thread that has just gone to sleep can stay on the scheduler's queue, and then shows no `wchan`. Reading its `syscall` first waits for that. With two writers at one FIFO, 1 run in 30 lost the job, because inotify merged the second's event with the first's before that had been signalled. With two watches each, none of 120 did.

**Measured,** on four cores of a machine at a load of about 35. A small job's save, with the test's copy, took a median of 0.11 s over 8 runs. It took 0.13 s with a waiting reader, 0.15 s with a writer and 0.40 s with 20 writers.
Four tight loops over FIFOs had 200 snapshots each, with a restore after every tenth, and none was sent back or wrong. Only the one with a 10 ms timer had any declined, 3 of them.
A computing process found a reader missing in 2 of 3 runs before every thread was parked, and in none of 6 since.

## What a wait holds

A waiter keeps its FIFO's pipe alive. If nobody else has that open, interrupting the wait frees the unread data. On a real pool that saved every second, 11 of 12 such waits lost it in silence.
So the snapshot is declined while an awaited FIFO has data, or more than the usual room. A writer's pipe can be looked into only once the knock has let it through, so the agent holds that until the writer is back. No data can be added during a wait.

A waiter at a moved FIFO was also parked before the dump, while the job still ran, and a writer that would not block found no reader. It is now parked once all others are held.

## A young wait that is awake

An `open` that began after the snapshot was asked for used to be made again by its path, if it was awake when the engine looks. That equals a thread that was slow to call it, unless the program has seen the wait in `/proc`. One that watched `wchan`, replaced the FIFO and kept waking the waiter got the wrong FIFO twice in 25 snapshots. Without the waking, 2,473 waits through 25 snapshots were right.

So the job now goes back whenever the engine interrupts an `open` that it did not spare. Only facts exempt one: the thread has never slept, was stopped already, was waiting in a restored job's trap, or names a read-only mount, where a network's file system may be what it waits for.

**Cost.** In three tight loops over FIFOs, such an interruption came in 2 of 150, 2 of 150 and 1 of 80 snapshots. Those of the first were of new processes, which are exempt. A restored loop of `cat` over plain files had none in 80. The test of a loop of new FIFOs now allows for it.

| Option | Why not |
|---|---|
| Exempt it if no FIFO's name has changed | Not built. Another thread could still miss the waiter, and a moved folder leaves no time on its FIFOs. |
| Interrupt a running thread only once it has slept, or has computed without sleeping | Not built. It would tell, but CPU time shows only at ticks, so every snapshot would wait for each running thread. A wait that began after that look would still send the job back. |

**No test.** A loop is sent back only if the engine's interrupt falls within an `open`, which a test cannot force. `test_a_loop_of_new_fifos_is_saved` bounds how often.

# The host agent

Figures are real: local pools of 6 to 18 hosts on one shared 32-core machine, with a load of 10 to 30 from other work.
Where an option has no figure, it was rejected by argument and never built.

## A core that does not know whether anyone is listening
A host must not act on silence (rule 11), and the surest way is to give its decisions no way to see it. `HostCore` has no
connection state. Its reports are dropped while there is no controller, and each connection begins with everything that it has.
Heartbeats stay in the shell, and the core names the next time that it needs waking, so a simulated host costs nothing between events.

The effects are whole pieces of work, such as "capture and upload", and not their steps. Exit 85 and the byte on the descriptor are
one event, since they differ only in how the shell lets the job go on.

## An exit that a shutdown caused
A shutdown may signal the job before the agent, and a job with `trap "exit 0" TERM` then looks like a success. Believing it would
commit half a result for good.

| Option | Verdict |
|---|---|
| Treat deaths by SIGTERM as lost | Misses every job that handles the signal. |
| Ask the init system whether it is stopping | Ties the agent to one init system, and misses a script that signals a list of processes. |
| Believe an end only once the agent has outlived it | Chosen. |

The wait is 0.25 s after exit 0, where it is lost time for every job, and 1 s otherwise. The upload runs meanwhile and the slot is already
free. With that trap and the agent signalled 0.15 s after the job, the instance was reported lost and the job's output came out right.
A longer gap between the two signals defeated it, so the sandbox now [witnesses the signal](sandbox.md#an-exit-that-was-asked-for) as well.

## Safe points that are not due
One is taken if the job has nothing saved, or if it comes at least half an interval after the one before, which at most doubles the rate
of saves. If such a point comes while a save is in flight, there were three choices: hold the job until the save is decided, which makes it
wait for the network; keep a second capture, which doubles the disk and breaks rule 10's one save in flight; or answer it and take the next one,
due or not. We take the next. The save before it has had half an interval to commit, so the pool is already stuck, and a short wait would not help.

## A capture that finds no room
The first plan ended the instance as lost. That throws away running work because of a full disk, so the job now goes on and the same number is
tried again after 5 s. Delta bases are evicted early enough to leave each instance as much again as its directory.

## Telling a slow peer from a lost one
A plain 10 s deadline on each message would fail a holder that is verifying and syncing gigabytes. Each end therefore sends an empty frame every
2.5 s from the event loop, and the deadline is on those. The store's own longer deadline catches a peer that is alive but stuck.

## Finding the next controller
The host tries the others before the one that it lost, with a deadline that starts at 1 s and grows, so that a frozen server is passed quickly
and a busy one is not hammered. It was served again 0.10 s after its controller was killed, and 0.19 s after it gave up on a paused one.

*Wrong guess: the list in the welcome is enough.* A host that was welcomed while the other controller was down knew only one, and took 3.0 s.
It now asks the brokers at once when no controller answers. When one does answer it waits 2 s first, or every failover would send a whole campus
to the brokers.

## Reclaiming
The owner's wish is a file, so it outlasts the agent, and a FIFO wakes the agent. Polling costs idle CPU, a signal needs a process id that may be
stale, and a Unix socket's path is limited to 108 bytes. From `owner.reclaim` to the last of the job's processes ending took 6 to 7 ms in three runs.

## Memory
A fresh agent has 41 MiB resident and used at most 10 ms of CPU in 10 s.

*Wrong guess: freed memory goes back by itself.* After jobs of 64 MiB and 1 GiB, idle agents kept 74 to 114 MiB, in glibc's heap for each thread.
With one heap, trimmed every 10 s, they keep 57 to 69 MiB after jobs of 64 and 512 MiB. numpy stays loaded once it has been used.

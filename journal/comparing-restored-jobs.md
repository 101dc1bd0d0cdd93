# Comparing restored jobs

A rehearsal shows that a snapshot restores, and not that the job is the same. So `init/description.py` describes the frozen job at its dump, and again before it resumes. A difference declines the snapshot, or refuses the restore, and is named.

| Compared | Facts |
|---|---|
| Always | Parents, groups, sessions, terminals, zombies, threads, signal masks and handling, timers, umask; each descriptor's flags, path, position, size, mode and locks, and which are of one file; epolls; sockets' kinds, addresses and some options |
| Only in rehearsals, as another host may rightly differ | Limits, mappings, open files' times |
| Only in real restores, as a rehearsal leaves them out | Pipes' sizes and unread bytes, watches, counters |
| Never | Content, pending signals, sockets' queues, the host's files, mappings' flags, and whatever the shim answers |

It found bugs 6101 and 6102. With those fixed, 22 programs and habits of `drills.unchanged`, among them Java, R, Open MPI, Go and Node, went through 67 restores on real pools, and it refused none.

Facts that had to be left out: the name of a mapped semaphore, which comes back under its other link; the type of a netlink socket; the clock of a thread's timer; the name of an accepted Unix socket.

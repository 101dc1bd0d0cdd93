# Exact or declined

CRIU saves without complaint some things that it then restores wrongly, or cannot restore. The first is a wrong answer. The second loses all of a job's
work, since a restore never falls back to an older checkpoint.

## What can be done about each kind of state

| Way | Costs | Used for |
|---|---|---|
| Keep it, by an [edit](snapshot-engine.md#the-edits) or in process 1 | Code | Whatever ordinary programs hold for long |
| Decline the snapshot | The job is unsaved meanwhile | What the frozen job shows in `/proc`, and is brief or rare |
| Fail the call, as an older kernel would | A program with no fallback fails at once | What nothing shows afterwards: Landlock, keyrings, `F_NOTIFY`, sealed mappings |
| [State it](../docs/guarantees.md#snapshots) | Trust | What a correct program must bear anyway, such as a spurious event of `epoll` |

Failing a call is not always gentler than declining. With no inotify, `tail` warns and Java's watcher breaks, so watches are kept.

Descriptors, mappings and sockets are checked against lists of known kinds. The refused calls were at first a list of known bad ones, which a newer kernel
would have outgrown. Now every call and option past a known last one fails. Options of sockets were the last list of known bad ones.
Now an option that is not known to come back is refused, and a test sets every number up to 120 on nine kinds of socket and reads it after a restore.
Comparing each socket with a new one, and declining, would have missed options that cannot be read, such as `TCP_MD5SIG`.
NUMA policies and a few hints for TCP are ignored. They mean nothing on the next host, and refusing them would fail `numactl --interleave`.

## Probing

Real programs hold few odd things, so 144 small jobs were written against the guards. Each set up one odd thing, was restored, and looked at it
again. Those that failed:

| State | What happened | Now |
|---|---|---|
| A descriptor near the hard limit, as Valgrind has | Saved, and restored nowhere | The job's limit is 256 below the engine's |
| As many threads as the job may have | The engine could not start | It has 16 more |
| A deleted folder in use, if its name is taken or it held another such thing; a deleted file with a name of 250 bytes | Not restored, or the folder came back | Declined |
| A program that is a memfd, or no longer executable; a socket that was renamed; `/proc` of a thread that has ended | Not restored | Declined |
| A Unix connection that is not yet accepted, found by CPython's own tests | Not restored if the client was dumped first. The probe had the other order. | Declined |
| A Unix socket whose file is deleted | The restore hung, or failed | Kept |
| A zombie that had exited with its own 85 | The restore passed for a hidden exit | Kept |
| A FIFO before its first writer | The reader saw its end | Kept |
| `O_TMPFILE`, a personality, some options of sockets | Lost | Kept |
| A watch on a folder with a deleted open file | It reported the restore's own work | Those events are drained |
| Half a line on a terminal; a terminal that had hung up; a UDP socket on its way through a Unix one; a multicast group; a thread's CPU timer; a child with no exit signal | Changed in silence | Declined |
| `F_NOTIFY`, `PR_SET_MDWE` | Lost. The second also kept the shim out of later programs. | Refused |
| A lease | The copying of the job's files waited for it | Refused |
| Edges of `epoll`, a stop that was already reported, a Unix peer's pid | Changed | Stated |
| Timer slack | Reset | Kept |

That about a quarter failed says that more remain. The lists of kinds were right. The faults were all in the *states* of a known kind.

## Wrong guesses

- A FIFO that waits for its first writer seemed rare, and was declined. Open MPI keeps one for debuggers, so for three minutes no such job could be saved. A new guard must be run against the real programs, and not only against its own test.
- The first `O_TMPFILE` edit opened the file through `/proc` with the job's flags. Python passes `O_NOFOLLOW`, so every `TemporaryFile` failed to restore.
- Descriptors in a socket's queue were saved, and a test showed that a plain file came back. But no guard can see them, so any kind at all could pass that way.
- A terminal shows half a line only outside its mode of lines. The guard leaves that mode for a moment, so the half that it finds is later read by itself. No byte is lost.

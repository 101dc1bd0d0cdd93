# Steering: priorities, edits, growth and messages

Six campaigns, run as a new user would, all stumbled on the same things. PyTorch was held at 400 MB and again at 600, and needed 1.1 GB. A limit took no fresh save, so other jobs lost 52 and 59 s of 200.
Nobody was told of a hold. An urgent job waited 47 s behind its owner's array of 40. [The manual](../docs/steering.md) has the result.

Figures are from four cores of a machine that other work kept busy, once each unless a range is given. Costs in the core are CPU time, with the tests' harness playing the controllers.

## Priority and `max_running`

A job's place in its owner's line was already one number. Priority is now its most significant part, so `FairQueue` knows nothing of it, and the order between users cannot change. Packed single jobs are grouped by priority too, since only a volume's first job stands in the queue.

| For `max_running` | Why not, or why |
|---|---|
| Skip a full array when its turn comes | By then its owner counts as served, and hosts may have been reserved for it. |
| Take all its places out of the queue when it is full, and put them back | After a hold and a release, an array has a place for each job that had started. Every end would move them all. |
| **Keep its places in a sorted list, and show the queue only as many as may start** | An end moves one. Nothing else in dispatch changes. |

Only the last was built. Its price is that a shown job which fits nowhere keeps one of the array's turns.

| An array of 100,000, in the core | |
|---|---|
| Dispatching a job: before; plain; with a priority; with `max_running` | 80 to 85 µs; 55 to 78; 61 to 71; 76 to 83. The noise is larger than any difference. |
| An edit when no job has started | 0.2 ms, and it stays one record |
| An edit when 29,700 have records | 0.9 s, against 0.7 s for a hold |
| One job's end and the next one's start, at `max_running = 1` with 29,700 records waiting | 0.26 ms |

On a real pool, `edit` of such an array took 0.22 s, nearly all of it the command's start. An urgent job behind it had ended 1.9 s after `submit` began.

## Edits

They are kept beside the submitted spec and not in it, because a repeat with the same key is compared with that spec.
An edit that would end a job at once is refused: a mistyped time limit should not cost a day's work.

*Wrong guess:* a host reads `time_limit` from the record at every step, so an edit seemed to need no more. But a controller told a host of a record only when its checkpoint, runner or campus changed. The core tests passed, and on a real pool the edit did nothing.

## Growth

| Who decides | Why not, or why |
|---|---|
| The broker, after the job has been stopped, as HTCondor's `retry_request_memory` does | Every step is a restore. |
| The broker, asked by the host while the job runs | While the servers are silent, the job is over its limit and nobody has set that room aside. |
| **The host, at once. The record follows.** | A host is already the last judge of its room. |

A move for room and a hold are one path. The host takes a last capture, and the instance ends with the limit that it passed and what it used. The broker then raises the size and restores it, or holds it.
So a job that could not be saved, as after the kernel's kill, also goes on with more by itself.

The job is not let go after that capture, and is killed once the capture is sealed. The existing way to move lets it run until the save is committed, which repeats that work, and would let a leak go on meanwhile. An edit does use that way, since nothing is urgent, and a job that cannot be saved then simply runs on. It repeated 0.6 s.

| A real job that adds to its memory or files twice a second | Longest gap between two lines of its output | Work repeated |
|---|---|---|
| From 64 to 434 MB of memory in place; from 64 to 331 MB of disk | 0.6 s, against 0.5 | None |
| Moved at 0.9 GB of random bytes: a snapshot; exit 85, with a few bytes of state | 12.8 s; 5.1 s | None |
| Held at 68 MB and released at once | 1.9 to 3.1 s | None |

An array of 30 such jobs ran with `max_running = 5`, under 110 random edits and nine kills of hosts, the controller and the leader. All gave the right output, and at most five were ever under way. The 14 instances that ended at a limit repeated nothing.

| A cgroup's limit | Why not, or why |
|---|---|
| A sixteenth above the job's, as in 0.5.1 | Sampling has no time to save it. |
| Half as much again, or `max_memory` | Built first. Several jobs could take more than was lent together, and one large allocation still lost the work since the last save. |
| `memory.high` | It would stall for good a job whose memory sampling cannot see. |
| Only the memory that no job has reserved | A full host has none, though most jobs use far less than they ask for. |
| **What the other jobs are not using, under one limit for them all** | The sum is as in 0.5.1, and the job that is too large meets its own limit first. What only the kernel sees now counts at a sample. |

The last was tried under Linux 6.1 in an emulated machine, with plain processes in place of sandboxes. A job lived at four times its limit, a runaway was killed and its neighbour was not, and the peak of all was their limit. The tests use a made-up tree.

What users and owners lose:

- With cgroups, a job that has borrowed memory can cost a neighbour its unsaved work, if that one grows in the seconds before the borrower is saved. The kernel then kills the largest, which is restored and uses no retry ([9650](bugs/9650-a-borrower-costs-a-neighbour-its-work.md)).
- A hold for a limit comes later, by the time that the save takes.
- A small job whose directory is in memory keeps room there for its whole `disk`, so it may move for memory that is set aside and unused.

## Messages

What is owed is worked out from a submission's state and a note of what has been told, and not at each transition. Restores and merges rewrite records with no leader running, and would have had to remember it.
A message is a record of its own, so it outlasts its job's packing and removal. Those that wait count against a limit for each user.

The destinations are in the ledger. In each broker's `node.toml`, one forgotten file would silence the pool after a failover.
Users cannot name an address, or any user could make a broker post to the campus's inner services. A job's name stays out of the subject, since mail readers decode `=?utf-8?...?=` there.

With three brokers, and both servers refusing until the leader was killed, the mail came 1.3 s after the kill. A thousand jobs, cancelled one by one over a minute, gave a thousand mails and a thousand posts.

A job that asks for messages which the pool cannot send is refused. That broke converted files, which had run under 0.5.1 without their mail. Having `convert` ask the pool would make its output depend on where it ran, so it adds `notify_optional`, and `submit` warns.

## Older nodes

`priority`, `max_running` and `notify` never leave the broker, so they work with hosts and controllers of 0.5.1. The two maximums go only to hosts that offer them. An edit of a running job's limits is refused on a host that would ignore it.
A broker of 0.5.1 could not read a new spec and would ignore an edit, so the leader refuses both while it has heard of one. It cannot know of one that has been silent since it began to lead.

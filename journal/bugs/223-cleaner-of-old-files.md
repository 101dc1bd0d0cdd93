# 223: a cleaner of `/dev/shm` took a job's old inputs unseen

State: a limit for a deletion by the exact path. What is left is a [known issue](../../README.md#known-issues).

**Found by.** Independent testing of copies. `find -mtime +1 -delete` took half of a job's samples, and it succeeded with a sum of 15 for
55.

**Cause.** The canaries beside a directory in memory had today's time, while inputs and restored files keep their own.

**Fix.** The canaries have the oldest modification and access time, so whatever goes by age takes them too. The job then goes back to its
checkpoint.

**Wrong turns.** Giving them the time of the oldest input would spare more jobs, but a job can unpack older files at any moment. inotify
does not say who deleted a file, and fanotify needs root.

**What remained.** A cleaner that picks by name or size passed the canaries by, like anything else that a host's administrator does to a
job's files. The service has a private `/dev/shm`, and meets no cleaner.

**Cost.** Each pass of such a cleaner now costs an agent that was started by hand its jobs in memory, even those with no old file.

**Test.** `tests/host/test_troubled_disks.py::test_a_cleaner_of_old_files_is_noticed`.

## Cleaners that pick by name or size

**Fix.** To find a file, a cleaner must list the canaries' folders, which nothing of ours does. That stamps their access time. If any of the job's folders has changed since, the job goes back to its checkpoint.

**Cost.** The job's own changes look the same. So outside the service, a `du` or `find` over `/dev/shm` by root or the agent's user sends back a job in memory that then makes or deletes a file.

## Attempt

The fix above misses one case. Someone who is given the path of the job's directory, and deletes within it, searches nothing else. That is as on a disk.

**Test.** `test_a_cleaner_that_picks_by_name_or_size_is_noticed`. The next is an expected failure.

## Why no fix is possible without rights

Whoever may delete there is root or the agent's own user. [An experiment](../../experiments/who_deleted.py), run as an ordinary user on Linux 7.3, tried each way of telling such a deletion from the job's own.

| Way | Result |
|---|---|
| inotify | The two events are the same, byte for byte. |
| fanotify | Both name process 0. Events with a pidfd are refused. |
| A fanotify mark on the job's own mount | `EPERM` |
| A private mount | The plain path no longer leads there, but a deletion through `/proc/PID/root` worked. |

So nothing tells them apart. A private mount would leave only that last path, and was not built for an agent without rights. The service has one, and a job's directory on a disk is no safer from an exact path.

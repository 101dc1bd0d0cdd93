# 10223: a Snakemake rule beside over 5,000 files was sent back on every host

State: fixed, as far as the kernel's watches reach.

**Found by** independent testing of jobs that share a host. `dd bs=80` beside 6,000 samples overflowed inotify's queue on every host. A rule that only appended to a log cost the owner 80% of a core.

**Cause.** Past 5,000, [placeholders](../unsent-files.md#the-watch) were watched through their folders, and a folder's watch hears every read and write of the job's own files there.

**Fix.** An agent's jobs now take up to half of the user's watches, which is some 30,000 for each 8 GB of the host. When those do not suffice, they go first to folders that have files of the job's own, and then to the smallest.
A folder's watch no longer hears writes, since an open comes before any.

| Also weighed | Why not |
|---|---|
| Not hearing reads either | "Read, then emptied" would look like "emptied", and a rule that edits a file in place would pass with zeros. |
| Watching each file of a folder once that gets noisy | The queue fills in a few hundredths of a second, before the watches are there. |
| Access times after an overflow | `noatime` hides them. |

We have since built the first. The expected failure then passed, and so did every other test. But a new case, which reads a placeholder and empties it through one descriptor, succeeded with zeros. So it was undone, and that case stays.

**What is left.** A rule that reads two files in turn, some 100,000 times a second, in a folder with more placeholders than the watches that are left, is still sent back. `--tidepool-hide` avoids that.

**Cost.** About 1 KB of the kernel's memory for each watch, and so at most half a percent of the host's.

**Test.** `test_a_jobs_own_work_beside_many_placeholders_is_not_heard` in `tests/snapshot/test_unsent_files.py`.

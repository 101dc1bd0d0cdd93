# 9802: a watched mapping is not joined with a new neighbour

State: fixed, by [watching nothing](#the-watch-is-gone), after two cheaper attempts had failed.

**Found by** a program that maps fresh memory over parts of an array, and later moves the whole. The kernel would have joined the parts into one mapping, but it does not join one that [we watch](../pause-by-shape.md#pages-that-nobody-wrote) with one that we do not.
`mremap` then fails with `EFAULT`. A kernel that can move several mappings at once may have moved the first of them by then, and the program, which thought that none had moved, crashed.

**Why it is hard.** Only closing the watch joins them again. To do that in time, every `mremap` would have to wait for the agent, and large `realloc`s are among them.

**Test.** `test_a_mapping_that_is_mended_after_a_snapshot_can_be_resized` in `tests/snapshot/test_later_captures.py`.

## Attempts

[An experiment](../../experiments/mremap_watch.c) builds both ways of closing the watch in time, outside the agent, with a thread in its place. It ran on Linux 7.3, on two busy cores.

| Way | Mapped over a part | Mapped beside | Harm |
|---|---|---|---|
| As now | `EFAULT` | `EFAULT` | |
| The watch reports unmappings, and is closed at the first | works | `EFAULT` | Any `free` of watched memory ends the watch too. To read the report is to let the thread go on, so it must be closed unread. |
| seccomp hands over each `mremap`, with `WAIT_KILLABLE_RECV` | works | works | Under a timer of 100 Hz, 10 to 38 of 100,000 calls failed in each of six runs, against none without the filter. A call took 2.5 to 64 µs for 0.2. |

The first gives up the watch's gain for most programs and still leaves the fault. The second makes the same call fail in jobs that are never saved.

The like failure after a restore had another cause, and [is fixed](10221-mremap-of-a-reserve.md).

## The watch is gone

No way was found to keep any of it that ends the fault whole. These were weighed on paper.

| Way | Against it |
|---|---|
| Watch only the blocks of glibc's `malloc` | They are known only by a header in the job's own memory. |
| Watch only between a save's two dumps | The job runs for those seconds, and can meet it. |
| Soft-dirty bits, which keep no mappings apart | They are cleared for a whole process at once, a job can clear its own, and a fork inherits them. A missed write would be a wrong answer. |

So every snapshot reads all of a job's memory, and compares all that its workers share. The watch is kept as [an experiment](../../experiments/write_watch.py).

**Cost.** `drills.bench.real_programs plain forked --saves 2`, one run each, on three cores of a machine with a load of 43 to 53.

| 1.5 GB, later saves | CPU s with the watch | Without | Pause with it, s | Without |
|---|--:|--:|--:|--:|
| Plain, in small pages | 0.76 to 0.80 | 1.03 to 1.42 | 0.14 | 0.25 to 0.38 |
| Shared by 64 workers | 3.9 to 4.7 | 28 to 32 | 1.2 to 1.5 | 9.5 to 10.7 |

The workers' first save took 46 CPU s for 82, and paused them for 9.7 s for 4.1. Their cost is [a bug of its own](11595-shared-pages-are-compared-at-every-snapshot.md).

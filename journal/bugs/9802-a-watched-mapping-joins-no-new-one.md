# 9802: a watched mapping is not joined with a new neighbour

State: open, after two attempts. The call fails, and nothing is saved wrongly.

**Found by** a program that maps fresh memory over parts of an array, and later moves the whole. The kernel would have joined the parts into one mapping, but it does not join one that [we watch](../pause-by-shape.md#pages-that-nobody-wrote) with one that we do not.
`mremap` then fails with `EFAULT`. A kernel that can move several mappings at once may have moved the first of them by then, and the program, which thought that none had moved, crashed.

**Why it stays.** Only closing the watch joins them again. To do that in time, every `mremap` would have to wait for the agent, and large `realloc`s are among them.

**Test.** An expected failure in `tests/snapshot/test_unwritten_pages.py`.

## Attempts

[An experiment](../../experiments/mremap_watch.c) builds both ways of closing the watch in time, outside the agent, with a thread in its place. It ran on Linux 7.3, on two busy cores.

| Way | Mapped over a part | Mapped beside | Harm |
|---|---|---|---|
| As now | `EFAULT` | `EFAULT` | |
| The watch reports unmappings, and is closed at the first | works | `EFAULT` | Any `free` of watched memory ends the watch too. To read the report is to let the thread go on, so it must be closed unread. |
| seccomp hands over each `mremap`, with `WAIT_KILLABLE_RECV` | works | works | Under a timer of 100 Hz, 10 to 38 of 100,000 calls failed in each of six runs, against none without the filter. A call took 2.5 to 64 µs for 0.2. |

The first gives up the watch's gain for most programs and still leaves the fault. The second makes the same call fail in jobs that are never saved.

To watch nothing is a fix. Every snapshot would again read all of a job's memory and compare all that its workers share, which took [a plain save from 0.8 to 1.1 CPU s](../pause-by-shape.md#pages-that-nobody-wrote). It has not been done.

The like failure after a restore had another cause, and [is fixed](10221-mremap-of-a-reserve.md).

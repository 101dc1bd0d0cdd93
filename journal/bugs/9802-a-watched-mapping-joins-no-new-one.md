# 9802: a watched mapping is not joined with a new neighbour

State: open. The call fails, and nothing is saved wrongly.

**Found by** a program that maps fresh memory over parts of an array, and later moves the whole. The kernel would have joined the parts into one mapping, but it does not join one that [we watch](../pause-by-shape.md#pages-that-nobody-wrote) with one that we do not.
`mremap` then fails with `EFAULT`. A kernel that can move several mappings at once may have moved the first of them by then, and the program, which thought that none had moved, crashed.

**Why it stays.** Only closing the watch joins them again. To do that in time, every `mremap` would have to wait for the agent, and large `realloc`s are among them. That was not built or timed.

**Test.** An expected failure in `tests/snapshot/test_unwritten_pages.py`.

## Other ways that were weighed

| Way | Why not |
|---|---|
| Hand each `mremap` to process 1 through seccomp | A signal can then fail the call with `EINTR`, as it did [31 of 300 calls of `kill`](201-signal-for-one-process.md). That would harm jobs that are never saved. |
| Have the watch report unmappings, and register what is new before the thread goes on | It covers a mapping that replaces part of a watched one, and not one that is made beside it. Every `free` of a large block would wait for the agent. |
| Watch nothing | It is a fix, but every snapshot would again read all of a job's memory and compare all that its workers share. |

The like failure after a restore had another cause, and [is fixed](10221-mremap-of-a-reserve.md).

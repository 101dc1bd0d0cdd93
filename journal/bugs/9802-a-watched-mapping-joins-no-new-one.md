# 9802: a watched mapping is not joined with a new neighbour

State: open. The call fails, and nothing is saved wrongly.

**Found by** a program that maps fresh memory over parts of an array, and later moves the whole. The kernel would have joined the parts into one mapping, but it does not join one that [we watch](../pause-by-shape.md#pages-that-nobody-wrote) with one that we do not.
`mremap` then fails with `EFAULT`. A kernel that can move several mappings at once may have moved the first of them by then, and the program, which thought that none had moved, crashed.

**Why it stays.** Only closing the watch joins them again. To do that in time, every `mremap` would have to wait for the agent, and large `realloc`s are among them. That was not built or timed.

**Test.** An expected failure in `tests/snapshot/test_unwritten_pages.py`.

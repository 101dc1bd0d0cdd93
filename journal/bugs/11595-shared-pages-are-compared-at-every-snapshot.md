# 11595: forked workers stand still while their shared pages are compared

State: partly fixed, for an agent that is root. It is the price of the fix of [9802](9802-a-watched-mapping-joins-no-new-one.md#the-watch-is-gone), which has the figures.

**Found by** timing that fix. The pause was always so before Linux 6.7.

**Cause.** Only root is told which pages two processes share, so each is read in every process.

**Fix, for root.** The agent opens each held process's `pagemap` itself, and so sees physical numbers (`memory/frames.py`). A page with the number of an earlier process's page at that place is that page, and is not read.
The earlier one's numbers are read again afterwards, since the kernel may move a page and reuse its number. Pages in swap, and any that moved, are compared as before.

| 64 workers, 1.5 GB, three busy cores, one run each | CPU s of a later save | Its pause, s | Longest pause until the first save, s |
|---|--:|--:|--:|
| With the watch | 3.9 to 4.7 | 1.2 to 1.5 | 4.1 |
| Comparing all | 28 to 32 | 9.5 to 10.7 | 9.7 |
| By numbers | 10.8 to 13.7 | 3.5 to 4.7 | 5.0 |

Of 4 s, the engine takes about 1.5, finding each process's pages 1.0, their numbers 1.25, and comparing 0.3. The middle two read the same tables, and joining them might spare 0.8 s.

**What is left.** The service still compares all. Linux shows the numbers only to whoever opened the file with `CAP_SYS_ADMIN`, which the unit does not lend, and a file can be opened only once its process exists. So it would take a helper that stays root, and hands physical addresses to the agent. That was not built.
The watch could also return for mappings that are exactly blocks of glibc's `malloc`, such as numpy's arrays, since `realloc` copies where `mremap` fails. That rests on recognising a header in the job's memory.

**Tests.** `tests/snapshot/test_forked_workers.py` finds the shares in both ways, and wants them equal.

**No test.** What is left is a time, which `drills.bench.real_programs forked` measures.

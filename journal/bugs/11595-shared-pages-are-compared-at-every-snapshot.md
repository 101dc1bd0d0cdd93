# 11595: forked workers stand still while their shared pages are compared

State: partly fixed, mostly for an agent that is root. It is the price of the fix of [9802](9802-a-watched-mapping-joins-no-new-one.md#the-watch-is-gone), which has the figures.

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

**Without root, the kernel's reading is the floor.** The comparison alone, of 500 MB in 64 workers on three busy cores, spent 83% of its CPU in the kernel, which looks up, locks and copies each page of `/proc/PID/mem` by itself. It already ran on up to eight threads, and only for pages that are not mapped exclusively.

| Tried | Result |
|---|---|
| Compare a page with the last one at its place, and hash it only if it differs | Kept. 2.22 to 2.42 s for 2.33 to 2.59, in six runs each, taken in turns. Our own CPU went from 1.2 s to 0.7, and the kernel's stayed at 6. |
| `process_vm_readv`, in [an experiment](../../experiments/reading_shared_pages.c) | 1.4 µs a page for 0.93, and it gives each worker its own copy. |
| `vmsplice` by the worker itself, in the same | 0.58 µs. The engine would have to run code in every worker at once, for a pause of perhaps 6 s. Not built. |

These were rejected on paper. That a page is still not exclusive, or has as many users as there are workers, does not prove that it is the same: `mremap` moves shared pages without a fault. And after the pause a worker may already have written the page.

**Tests.** `tests/snapshot/test_forked_workers.py` finds the shares in both ways, and wants them equal.

**No test.** What is left is a time, which `drills.bench.real_programs forked` measures.

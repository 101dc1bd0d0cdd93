# 11595: forked workers stand still while their shared pages are compared

State: open. It is the price of the fix of [9802](9802-a-watched-mapping-joins-no-new-one.md#the-watch-is-gone), which has the figures.

**Found by** timing that fix. The pause was always so before Linux 6.7.

**Cause.** Only root is told which pages two processes share, so each is read in every process.

**Left to try.** The service's unit could have root lend the agent a `pagemap` that shows physical pages. Or the watch could return for mappings that are exactly blocks of glibc's `malloc`, such as numpy's arrays, since `realloc` copies where `mremap` fails. That rests on recognising a header in the job's memory.

**No test.** It is a time, which `drills.bench.real_programs forked` measures.

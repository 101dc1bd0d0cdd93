# 3110: after a snapshot, an agent polls a hundred times a second for each job

State: fixed. It cost only CPU: about 1% of a core for each job.

**Found by** [measuring](../measuring-0.5.0.md#lost-time-at-80-gb) a small job on a host of one core, which lost 1.4% where it had lost 0.4 to 0.5. We suspected the budget for writes, and then the tmpfs. A profile of the agent had half of its Python in `Calls._serve`.

**Cause.** Since 656dbae0, `Calls` polls for as long as it may have a tracee, and `_stop` says that it may. Each poll found none, and then `_end_waits` called `_stop` with no thread.

**Fix.** `_end_waits` returns at once if no wait is due. After a dump, a lone `Calls` then looked once in 3 s, not 297 times, and took 0.01% of a core, not 1.7. Lost time has not been measured with that.

# 3110: after a snapshot, an agent polls a hundred times a second for each job

State: fixed. It cost only CPU: about 1% of a core for each job.

**Found by** [measuring](../measuring-0.5.0.md#lost-time-at-80-gb) a small job on a host of one core, which lost 1.4% where it had lost 0.4 to 0.5. We suspected the budget for writes, and then the tmpfs. A profile of the agent had half of its Python in `Calls._serve`.

**Cause.** Since 656dbae0, `Calls` polls for as long as it may have a tracee, and `_stop` says that it may. Each poll found none, and then `_end_waits` called `_stop` with no thread.

**Fix.** `_end_waits` returns at once if no wait is due. After a dump, a lone `Calls` then looked once in 3 s, not 297 times, and took 0.01% of a core, not 1.7.

**Lost time.** The fix and its parent took turns on an otherwise idle VM of 32 cores, with copies on a tmpfs. These are all the runs, and every restore was exact.

```sh
python -m drills.computing pinned small-none --daily-writes 80GB --outside 10 --warm-up 40 --seconds 60 --restore 25
```

| | Expected lost, % | The agent's CPU, % of a core |
|---|---|---|
| Before, 3d257249 | 2.02, 2.22, 2.02 | 1.4, 2.1, 1.5 |
| After, ab857542 | 0.45, 0.88, 0.40 | 0.2, 0.3, 0.2 |

- **One run of three still misses the target of 0.7%.** Without steal it is 0.90, and we did not find its cause.
- **The window is one minute, not seven.** Each held one snapshot, the job's second, and no whole cycle. With the bug, seven minutes on other VMs gave 1.35, 1.37 and 1.48, so compare only runs of one length.
- Not run again: seven minutes, the other rows, and 0.4.0.

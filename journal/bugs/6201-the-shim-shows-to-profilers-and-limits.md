# 6201: the shim shows to `backtrace`, and under `ulimit -v`

State: open. No fix was built.

**Found by** independent testing of snapshots, as two leads.

| How it showed, after a restore | Cause | Weighed |
|---|---|---|
| In a loop of `stat`, 1,970 of a timer's 2,000 backtraces were cut short. None was before. | No unwinder knows the shim. | Every signal could be put off, as [a cancellation is](4210-the-shim-shows.md). But a second signal's handler could then leave the first blocked for good. |
| With 30,000 files in the job, `ls` failed under a limit of 10 MB. It needed 3.5 MB before. | Each process maps the table of the job's files. | Nobody in the sandbox can raise a hard limit. Reading the table instead would cost several calls for each `stat`. |

**Test.** Two expected failures in `tests/snapshot/test_whole_shim.py`.

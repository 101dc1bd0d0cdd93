# 6201: the shim shows to `backtrace`, and under `ulimit -v`

State: fixed for the limit and for profilers. Open for the backtraces of other handlers.

**Found by** independent testing of snapshots, as two leads.

| How it showed, after a restore | Cause | Fix |
|---|---|---|
| In a loop of `stat`, 1,970 of a timer's 2,000 backtraces were cut short. None was before. | No unwinder knows the shim. | SIGPROF is put off until the thread leaves the shim, as [a cancellation is](4210-the-shim-shows.md). Its handler must have `SA_RESTART`. |
| With 30,000 files in the job, `ls` failed under a limit of 10 MB. It needed 3.5 MB before. | Each process maps the table of the job's files. | A restore raises each limit on addresses by the size of the shim and its table. The shim adds that to a limit that is set, and takes it from one that is read. |

**Wrong turns.** At first the engine's own `setrlimit` was trapped too, and 2 of 44 tests' restores failed. Independent testing of the fix then found that a rehearsal took the raised limit for a change, so that no job with such a limit was saved. That limit is no longer compared.
It also found that a process with an older shim saw the raised limit.

**Cost.** `/proc` shows the raised limit, and the table in `VmSize`. So may `getrlimit` under a debugger. A job that 0.5.0 has restored keeps its limits as they were, and the bug.

## Attempt: other signals

SIGALRM was put off in the same way, and its backtraces were then whole. But a second signal's handler that left by `longjmp` found SIGALRM still blocked, 442 times in 5,000. It stays so until the thread's next call of the shim's.
That costs a profiler some samples, but could hang a program that relies on its alarm, so it was taken back. Blocking every signal in the shim would instead hand a process's signals to another of its threads.

**Tests.** In `tests/snapshot/test_whole_shim.py`, with an expected failure for SIGALRM.

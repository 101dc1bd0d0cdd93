# 4210: the shim shows

State: fixed.

**Found by** independent testing of snapshots. The last two rows were leads from it.

| How it showed | Cause | Fix |
|---|---|---|
| An open /proc/PID/stat showed an ended process alive. | The shim's copy stayed if it could not be renewed. | The copy is emptied, and the `pread` or the rewind fails with ESRCH. |
| A thread that was cancelled in `open` ran no destructors. Under musl it was never cancelled. | The handler found it in the shim, which no unwinder knows. | A thread that waits in the shim is put back at the program's own instruction before the handler runs. |
| A folder of mode 0444 listed a deleted file. | A name that could not be looked up counted as present. | It is sought in the real listing. |
| A program's own seccomp filter killed it. | The filter judged the shim's calls. | The shim puts a start before such a filter that passes them. That process's own calls go through its filter first. |
| Under `ulimit -f 0`, reading /proc/PID/stat killed the reader. | The shim wrote its copy. | It gets the host's own text. |
| A place that was rewritten twice could be spoilt. | The end of a jump can look like a `mov`. | Such bytes are left alone. |

**Rejected.** Unwind tables would not help, as no loader lists the shim. Leaving code unrewritten under a filter would spare `mprotect` alone.

**Test.** `tests/snapshot/test_whole_shim.py`.

**Cost.** A process that has added a filter is trapped at each call of the shim's. After an exec, an inherited filter still judges `open` and `wait4`, but may miss the shim's other calls, such as `stat`.

## A thread that is cancelled in an `open` that does not wait

**Found by** independent testing of the fix above. C++ threads that opened /dev/null in a loop were cancelled without running their destructors.

**Cause.** Before 2.41, glibc cancels at any instruction during such a call. Only a thread that stood before the shim's `syscall` was put back, but a signal that arrives during a quick call is handled just after it.

**First attempt.** Putting such a thread after the program's own instruction let 396 of 400 run their destructors. The rest were elsewhere in the shim.

**Fix.** A cancelling signal that finds a thread anywhere else in the shim or a stub is blocked and sent again. The shim unblocks it before it waits and as it leaves. From there on the frame is known at every instruction, so the thread can be put back in the program.

**Cost.** Once that has happened in a process, each call of the shim's makes a `gettid` or two more. Two threads whose ids are equal modulo 128 cannot both have a signal put off at one instant, and the second is treated as before.

**Test.** `test_a_thread_cleans_up_wherever_in_the_shim_it_is_cancelled` cancels at each of 400 single steps.

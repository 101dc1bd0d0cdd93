# 7304: after a restore, an idle helper with an inherited pipe failed its job

State: fixed. The guess that caused it [has since been deleted](../all-processes-end.md).

**Found by** independent testing of the core. [2553](2553-helper-with-a-piped-stdin-fails-its-job.md) came back after one `hold`, and in a VM with no fault.

**Cause.** Only the agent's memory knew for which process each pipe had been meant. A guest never looked.

**Fix.** A snapshot keeps that by the job's own pids, and a guest looks too.

**Tests.** The two that say `only_inherited_its_input`, in `tests/snapshot` and `tests/vm`.

# 10213: a raised limit did not reach all who apply it

State: fixed, but for variables, which nobody can change in a running process.

**Found by** independent testing of edits. Process 1 stopped an `fallocate`, and a VM's monitor its guest, for the old `disk`. `/proc/meminfo` kept the old `memory`.

**Cause.** Each was given its number when the sandbox started.

**Fix.** Process 1 [asks the agent](10212-fallocate-under-max-disk.md). The agent rewrites `/proc/meminfo`, `memory.max` and the monitor's limit at each new grant, so a VM now gets another `disk` in place, where it had to move.
If a limit is applied too late all the same, [the ledger decides](10210-raised-time-limit-is-lost.md). The sandbox of a job that continues the logs of 0.4 had a copy of its launch, which no new limit reached at all.

**What is left.** `TIDEPOOL_MEMORY`, `GOMEMLIMIT` and Java's `MaxRAM` are variables, and a later step inherits them from its script. `edit --memory` says so.
`-XX:Flags=FILE` could carry a new heap size, but a JVM does not start if the file is missing, as it would be after a restore on a host of 0.6.0. It was not built.

**Tests.** `tests/runtime/test_refused_writes.py`, `tests/snapshot/test_edited_memory.py`, `test_a_vm_gets_another_disk_in_place`, and the last of `tests/vm/test_vm_endings.py`.

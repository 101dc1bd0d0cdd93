# 10213: a raised limit did not reach all who apply it

State: fixed, but for variables, which nobody can change in a running process.

**Found by** independent testing of edits. Process 1 stopped an `fallocate`, and a VM's monitor its guest, for the old `disk`. `/proc/meminfo` kept the old `memory`.

**Cause.** Each was given its number when the sandbox started.

**Fix.** Process 1 [asks the agent](10212-fallocate-under-max-disk.md). The agent rewrites `/proc/meminfo`, `memory.max` and the monitor's limit at each new grant, so a VM now gets another `disk` in place, where it had to move.
If a limit is applied too late all the same, [the ledger decides](10210-raised-time-limit-is-lost.md). The sandbox of a job that continues the logs of 0.4 had a copy of its launch, which no new limit reached at all.

**What is left.** `TIDEPOOL_MEMORY`, `GOMEMLIMIT` and Java's `MaxRAM` are variables, and a later step inherits them from its script. `edit --memory` says so.

## Attempt

[An experiment](../../experiments/java_heap.sh) names a file in `JAVA_TOOL_OPTIONS`, which the agent could rewrite. With OpenJDK 17, for a job that began with 300 MiB and has 1,800:

| Way | A new JVM's heap, MiB | Harm |
|---|--:|---|
| As now | 210 | |
| `-XX:VMOptionsFile` | 1,260 | No JVM starts if the file is missing, even if told to ignore unknown options. |
| `-XX:Flags` | 1,260 | Likewise, and it overrides the user's own `MaxRAMPercentage`. |

The variable stays in a snapshot, and a host of 0.6.0 lacks the file. So during an upgrade, a job that moved there would fail at its next `java`. It was not kept, and the first way can be once no such host is left.
Neither helps the JVM that is running, and Go and `TIDEPOOL_MEMORY` have no such file.

**Tests.** `tests/runtime/test_refused_writes.py`, `tests/snapshot/test_edited_memory.py`, `test_a_vm_gets_another_disk_in_place`, and the last of `tests/vm/test_vm_endings.py`.

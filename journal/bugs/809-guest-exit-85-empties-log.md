# 809: in a virtual machine, exit 85 emptied a log

State: fixed.

**Found by.** Independent testing of virtual machines. Behind `| tee log` and `>log`, a job succeeded with three lines of nine.

**Cause.** The guest started the command again with the image's own `tee`, and did not look at what `>` emptied. The fixes of 212 and 213 were
the sandbox's alone.

**Fix.** The guest has the pool's `tee`, and runs the sandbox's `Logs`. So `tee` continues its log, and a job whose next start empties one
fails with the reason. What is left of [213](213-exit-85-empties-a-log.md) holds in a guest too. `Logs` learns from access times whether a
script has read a file, so the drive is no longer mounted `noatime`.

**Cost.** See [808](808-guest-kills-filters.md). The copies of logs are on the guest's drive, and so in its checkpoints, but do not count towards `disk`.

**Test.** `tests/vm/test_vm_pipelines.py`.

## After 0.5.0

**Found by** independent testing of the core. The [new guard on logs](213-exit-85-empties-a-log.md) was only in sandboxes, so a guest succeeded with 5 lines of 10.

**Fix.** A guest runs the same code, `host/runtime/log_tails.py`, and fails the job. One that booted under 0.5.0 keeps its old code.

**Test.** `test_a_new_start_that_empties_a_result_fails_the_job` in `tests/vm/test_vm_endings.py`.

# 4312: a killed job's directory in memory gets the owner's program killed

State: open.

**Found by.** Independent testing of desktops.

**How it showed.** On a desktop of 2 GB the kernel killed a job with 700 MB of files, and then the owner's program.

**Cause.** The files are in `/dev/shm`, and stay until the agent deletes them. The kernel picks its next victim sooner.

**Fix.** None yet. Each directory would need a tmpfs of its own, which only process 1 keeps alive. But the agent fills it before the
sandbox starts and reads it after its end, and an ordinary user cannot mount outside a sandbox.

**Cost.** None.

**Test.** `test_killing_a_job_frees_its_files_in_memory` is expected to fail.

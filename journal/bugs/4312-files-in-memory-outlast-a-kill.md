# 4312: a killed job's directory in memory gets the owner's program killed

State: open, and narrowed.

**Found by.** Independent testing of desktops.

**How it showed.** On a desktop of 2 GB the kernel killed a job with 700 MB of files, and then the owner's program.

**Cause.** The files are in `/dev/shm`, and stay until the agent deletes them. The kernel picks its next victim sooner.

**Fix.** A job with over 32 MB of files in memory now leaves once only 256 MB and 2% of memory are left, as it does before `earlyoom` acts.
The owner's program then survived on that desktop, under emulation. One that takes the rest faster than the agent deletes can still be killed.

**What is left.** Each directory would need a tmpfs of its own, which only process 1 keeps alive. But the agent fills it before the
sandbox starts and reads it after its end, and an ordinary user cannot mount outside a sandbox.

**Cost.** Such a job cannot use a host's last memory, and its host looks more often as memory gets short.

**Test.** `test_a_job_with_files_in_memory_leaves_before_the_kernel_acts` passes.
`test_killing_a_job_frees_its_files_in_memory` is expected to fail.

## Attempt

We tried that design in a guest with 512 MB and two emulated cores, with a model of a sandbox that had 200 MB of files, and an owner's program that took 330 MB.

| The files are freed | The owner's program survived |
|---|---|
| Never | 0 of 6 |
| By a parent in C, as soon as the sandbox has died | 3 of 6 |
| By the kernel, with a tmpfs that only the sandbox and its parent held | 2 of 6 |

So a tmpfs of its own is no fix. The kernel waits for its victim's own memory, and not for what its exit frees later.

# 1080: the kernel's work for a job counts as the owner's

State: fixed, by the last section.

**Found by** reading the code, and then measured. Beside a process that wrote without pause to btrfs with `compress=zstd:3`, on a loop device, the kernel's threads took 2.9 to 5.6 cores. `busy_cores` is 0.75. No eviction was run on a real pool.

**Cause.** The owner's load is all busy time less that of the agent and its jobs. The kernel does not say for whom its threads work.

**Attempt.** Their time was shared out by who had spent time in system calls, up to 30 times ours. That was right against a made-up `/proc`. On real btrfs, on a machine with other work,
five looks still gave 0.03 to 3.3 cores, and the counts disagreed by up to a core. It also gives an owner less protection, and reading 427 threads took 17 ms at each look. It was not kept, and has not been tried on a quiet machine.

**Test.** An expected failure in `tests/host/test_kernel_load.py`.

## Going by who writes

**Fix.** While the agent and its jobs write over 10 MB a second, and nine tenths of all that the machine writes, only others' time outside the kernel counts as the owner's.

**Cost.** Meanwhile the host does not give way to an owner's work that is all in the kernel and writes little.

**Test.** `tests/host/test_kernel_load.py`, against a made-up `/proc`. No quiet machine was to be had for a real run.

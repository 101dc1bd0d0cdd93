# 4208: clocks go back, and deadlines on the CPU clock are late

State: fixed.

**Found by** independent testing of snapshots, of desktops and with outside programs.

| How it showed | Cause | Fix |
|---|---|---|
| The monotonic clock went back under an agent in a time namespace. | Offsets count from the machine's clock. | The agent's own are added. |
| A timer for "my CPU clock plus 0.2 s" was late by all earlier CPU time. | The shim added that time to readings, and did not take it from deadlines. | It gives the kernel the time that is left, in `timer_settime` and `clock_nanosleep`. |
| A thread's CPU clock went back by milliseconds. | It was saved in ticks. | It is saved in nanoseconds, from `schedstat`. |

**Test.** `tests/snapshot/test_clock_offsets.py` and `test_whole_shim.py`.

**Cost.** In a restored job, each absolute `timer_settime` reads /proc to learn the timer's clock. A process that 0.5.0 restored keeps that release's shim.

## The raw clock

**Cause.** A time namespace has one offset for `CLOCK_MONOTONIC` and `CLOCK_MONOTONIC_RAW`, which NTP sets apart by another amount on each host.

**Fix.** A snapshot records how far apart they are. If the next host differs by over 1 ms, the shim adds the difference. It clears the one byte by which the vDSO knows that clock, so that the vDSO makes a system call for it.
A static program could read the clock before its first trap, so `arch_prctl` is then trapped too.

**Rejected.** The larger offset would make the monotonic clock leap, and use up every timeout. Replacing the vDSO's whole function would slow every clock.

**Limits.** The byte is found by the instructions around it, as they are in Linux 6.1, 6.12 and 7.3. So a kernel that was compiled otherwise behaves as before. So does a job that 0.5.0 has restored.

**Cost.** After such a restore, a reading of that clock is a system call, and each new program reads its own `maps`.

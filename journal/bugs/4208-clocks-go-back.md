# 4208: clocks go back, and deadlines on the CPU clock are late

State: partly fixed.

**Found by** independent testing of snapshots, of desktops and with outside programs.

| How it showed | Cause | Fix |
|---|---|---|
| The monotonic clock went back under an agent in a time namespace. | Offsets count from the machine's clock. | The agent's own are added. |
| A timer for "my CPU clock plus 0.2 s" was late by all earlier CPU time. | The shim added that time to readings, and did not take it from deadlines. | It gives the kernel the time that is left, in `timer_settime` and `clock_nanosleep`. |
| A thread's CPU clock went back by milliseconds. | It was saved in ticks. | It is saved in nanoseconds, from `schedstat`. |

**Test.** `tests/snapshot/test_clock_offsets.py` and `test_whole_shim.py`.

**Cost.** In a restored job, each absolute `timer_settime` reads /proc to learn the timer's clock. A process that 0.5.0 restored keeps that release's shim.

**Still open.** `CLOCK_MONOTONIC_RAW` moves at a restore by the difference between what NTP has corrected on the two hosts. A time namespace has one offset for it and `CLOCK_MONOTONIC`.
Taking the larger offset would make the monotonic clock leap instead, and use up every program's timeouts. The vDSO reads it without a call, so the shim would have to rewrite the vDSO in each process. That has not been tried.

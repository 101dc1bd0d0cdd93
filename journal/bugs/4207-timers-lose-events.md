# 4207: Timers lost events

State: fixed.

Found by independent testing of snapshots. A timerfd counted 4 ticks of 980, and some of 5,000 one-shot timers never fired.

The kernel counts a timerfd's ticks after the first only when it is asked, and `fdinfo` does not ask. The dump now does. A repeating timer comes back with a deadline on the job's clock, and ticks that fell due meanwhile are added.

CRIU reads a process's signals and then its timers, so one that fires in between is in neither. A guard declined that, but saw it only if the signal was not yet pending, and ignored timers that repeat. The guard is gone. Each timer is also read before the signals, and that reading counts unless its own signal is among them. A stricter guard would never have saved a job with many timers.

Cost: one more call in each process, and one for each POSIX timer.

Tests: tests/snapshot/test_timers_and_sessions.py.

# 4702: tests and checkers were loosened

State: open. Found by independent review of 0.5.0.

The expected failures of 116, 201, 311 and 315 are back, and the simulation demands the move that it had excused for 2758.

Still to do: the two excuses in the checker of P1, and twins under snapshots of the fault tests that save files.

A second reading of the tests that 0.5.1's fixes changed found seven weaker. Five were tightened again. Of the leftovers' cases, four of a bare `sleep` now succeed on purpose (2553), and new ones cover a real filter. `test_restored_leftovers.py` no longer has process 1 adopt its orphans.

**The simulation.** Every duty has its 130 s again, whatever the links carry. A snapshot that outgrows its host is no excuse. No host is added and no restricted job is cancelled until every job that the pool's own hosts could finish has ended.
Two things stay. A holder of 0.4.0 is upgraded after the last job's end, as nothing else can export a snapshot. Rule 5 lets a copy make way for a snapshot, but only once two other labs really have it.
`--ill-timed` brings the faults behind 3053, 4405 and 4406, and `tests/chaos/test_ill_timed_faults.py` takes each fix out. It allows 20 s of loss at an agent's stop, since an agent waits for no save of a younger instance.

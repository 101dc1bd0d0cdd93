# 4702: tests and checkers were loosened

State: open. Found by independent review of 0.5.0.

The expected failures of 116, 201, 311 and 315 are back, and the simulation demands the move that it had excused for 2758.

Still to do: the two excuses in the checker of P1, the simulation's 520 s and its help for stuck pools, and twins under snapshots of the fault tests that save files.

A second reading of the tests that 0.5.1's fixes changed found seven weaker. Five were tightened again. Of the leftovers' cases, four of a bare `sleep` now succeed on purpose (2553), and new ones cover a real filter. `test_restored_leftovers.py` no longer has process 1 adopt its orphans.

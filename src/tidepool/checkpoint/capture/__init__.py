"""From a job's directory to a version. `pause` sets the order.

Before the pause, `head_start` copies what a `survey` finds large, and starts a `crew` of `sweeper` processes.
In the pause, `scan` has them tag every block, or else has `compare` read it all. Afterwards comes `seal`.
"""

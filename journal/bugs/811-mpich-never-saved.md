# 811: no safe point was taken under MPICH

State: fixed.

**Found by** independent testing of MPI.

**Cause.** Its launcher leaves the reading end of one rank's stdout open in the next, which `safe_points/filters.py` took for a filter.

**Fix.** A worker is not the reader of a pipe that is not its stdin and that one of its ancestors can read too. That ancestor is judged as the filter, so a worker that does read it
is still not saved behind an ancestor that is not known to pass everything on.

Real MPICH then showed a second fault. UCX printed an error on the job's stdout, with the time in it, because the sandbox had no `/sys/class/net`. That folder is now there, and empty.

**Cost.** None.

**Tests.** `tests/runtime/test_ranks.py`, and the last of `test_seen_machine.py`.

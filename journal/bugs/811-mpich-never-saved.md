# 811: no safe point is taken under MPICH

State: open.

**Found by.** Independent testing of MPI. Saving by exit 85 works.

**Cause.** Its launcher leaves the reading end of one rank's stdout open in the next, which `safe_points/filters.py` takes for a filter.

**To try.** Nothing has been tried.

**Test.** `tests/runtime/test_ranks.py`.

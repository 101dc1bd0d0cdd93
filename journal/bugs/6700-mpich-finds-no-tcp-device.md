# 6700: MPICH with `UCX_TLS=tcp` fails in `MPI_Init`

State: open. Found by putting back a case that had been taken out of a test ([4702](4702-loosened-tests.md)).

**Cause.** UCX lists `/sys/class/net`, which is empty in the sandbox.

**Tried, and taken back.** With `lo` in that folder the case passed once, and then hung after printing its answer. Outside any sandbox the same program printed its answer and had not ended after 12 s in 5 of 14 runs, so this MPICH seems to hang in `MPI_Finalize` over TCP. Showing the device would offer that transport to every MPICH job.

**Test.** The last case of `test_four_ranks_in_mid_exchange`, an expected failure.

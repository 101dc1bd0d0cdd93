# 6700: MPICH with `UCX_TLS=tcp` failed in `MPI_Init`

State: fixed. Found by putting back a case that had been taken out of a test ([4702](4702-loosened-tests.md)).

**Cause.** UCX lists `/sys/class/net`, which was empty in the sandbox.

**Fix.** That folder has `lo`, as a link. UCX passed over a plain folder. Independent testing of the fix found that a job which reads each device's address then failed, so `lo` has its usual facts. Its counts stay at 0.

**Wrong guess.** This was once taken back, for fear that every MPICH job would then hang in `MPI_Finalize`. With no sandbox, and only `lo`, MPICH 4.0.2 ended in 20 runs of 20 when left to choose its transport. Told to use TCP alone, it had not ended after 8 s in 8 runs of 9.
So that hang is its own. [A later change of MPICH](https://github.com/pmodels/mpich/pull/6596) describes one like it.

**Test.** The last case of `test_four_ranks_in_mid_exchange`, which for that reason ends with `MPI_Abort`.

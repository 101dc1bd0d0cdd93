# 853: putting the newest disk back lost committed output

State: fixed, but for the limit below. What is left is a [known issue](../../README.md#known-issues).

**Found by** `drills.procedures halt-and-put-back --seed 2`.

**How it showed.** A lone broker ran for two seconds on an old copy of its `data/`, and halted. The newest disk was put back, as the manual says. A job that had never stopped then succeeded, and `logs` said that its first 1,324 bytes were lost.

**Cause.** A ledger in doubt gave controllers no campus, but still let its vault take output. A host that captured a checkpoint in that moment got a receipt from the old disk. Receipts are signed with the pool's key, so the newest ledger believed it, and committed a save whose segment only the old disk had.

**Fix.** A ledger that is a copy, or is under review, gives no leave to write output or results. One that has just been read from disk gives it only to a host that has been heard, and whose stamp has therefore not halted it. The host tries again. An old ledger thus no longer stops a newer job with "not the runner" before it is believed, either.

**A design that was dropped.** Refusing until every witness is in would stop all saves for as long as most desktops are off.

**Limit.** Read in the code, and not run: if neither a host nor its controller has seen a later write, an old snapshot can still commit that host's save. They then hold a stamp that the newest disk lacks, which halts that disk in turn.

**Wrong guess.** The drill's exchange of the two folders was suspected first. The lost bytes ended exactly at the checkpoint that was captured while the old one ran.

**Cost.** After a start from disk, a host's output waits until its controller has reported it, as its save already did.

**Test.** `test_a_disk_that_may_be_old_takes_no_output_that_the_newest_would_lack` in `tests/broker_core/test_core_trust.py`.

**The limit, run on the core.** It holds: the old disk commits the save. To every node, that disk is one that lost power before the writes which none of them saw, as in [315](315-unnoticed-rollbacks-and-two-pools.md). The expected failure is in `tests/broker_core/test_core_open_faults.py`.

## Attempt

Built, run and dropped: believing a disk only if a controller has kept running, or on an administrator's word. No pool then came back from a power cut by itself, and five tests of that failed. The old disk still committed the save, since saves do not wait for belief.

The loss is not silent. The newest disk halts, and after `broker recover` it has its own jobs and that save, with the output named as a gap (`tests/broker_core/test_core_two_histories.py`).

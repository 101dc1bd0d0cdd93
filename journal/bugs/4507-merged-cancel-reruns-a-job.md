# 4507: A merged cancellation runs a succeeded job again

State: fixed.

Found by independent testing of 0.5.0.

**Cause.** `Jobs.amend` wrote a packed job's submission beside its volume, and the next leader took it for a queued job.

**Fix.** `amend` unpacks first. A ledger that already has such a row is not mended.

**Test.** `test_core_lost_writes.py`.

**Cost.** None.

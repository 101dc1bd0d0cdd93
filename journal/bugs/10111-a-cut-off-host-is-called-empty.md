# 10111: `drain --wait` called a host empty while a job ran there

State: fixed. It cost time, and no answer.

**Found by** independent testing of the kinds of job.

**Cause.** The ledger knows nothing of the trials that a cut-off campus starts, and the drain counted only the ledger's.

**Fix.** While no host of a campus is in touch, each of its unfinished jobs counts on every place there that is drained, and `drain --wait` says why. Lower trials of a line count too.

**Cost.** A drain on a campus that is really off waits until that is back, or its jobs have been taken over, held or cancelled.

**Test.** `tests/site/test_site_long_cuts.py`: the last.

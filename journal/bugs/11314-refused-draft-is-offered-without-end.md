# 11314: a lost job's draft was offered without end to a peer that refused it

State: fixed. It cost time, and no answer.

**Found by** the fault simulation on ee858c58: seed 157027049 of `--long-jobs`, with over 1,500 messages in 4 s.

**Cause.** Only a healthy runner's step chooses the peer for a draft. Once the runner was lost, the old choice stood, and each refusal of a reclaimed peer was answered with the same order.

**Fix.** A refusal ends that choice.

**Test.** `tests/site/test_site_better_holders.py`: a draft is not offered without end.

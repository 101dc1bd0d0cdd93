# 311: after a power cut no job is admitted until most desktops return

State: open.

**Found by** the independent record of clients' requests, and the journal.

**How it shows.** Every machine loses power. The servers and a few hosts return, and submissions wait.

**Cause.** A ledger that was read from disk waits for most of the hosts that were in touch (`core/witnesses.py`), because only their stamps can show that the servers' disks are old.

**No fix was tried.** Dropping the wait would let an old ledger acknowledge a job and then lose it. Jobs that are admitted in doubt would have to survive a later halt, and have ids that cannot collide.

**Not reproduced or tried:** the five minutes without a quorum that were seen once, and the member that was killed at its promotion (journal/old-disks.md).

**Test.** An expected failure in `tests/server/test_ledger_open_bugs.py`.

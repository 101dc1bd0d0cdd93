# 311: after a power cut no job is admitted until most desktops return

State: open.

**Found by** the independent record of clients' requests, and the journal.

**How it shows.** Every machine loses power. The servers and a few hosts return, and submissions wait.

**Cause.** A ledger that was read from disk waits for most of the hosts that were in touch (`core/witnesses.py`), because only their stamps can show that the servers' disks are old.

**Why no fix was made.** Take two pools in which the servers and the same few hosts have just started. One has had a power cut. In the other those machines went back to snapshots, and the hosts that are off have later stamps. Nothing in reach
differs, so either both admit a job or neither does. In the second that job is lost when the administrator puts the newest disk back, as a halt advises, which breaks P4.

**Weighed.** Controllers could keep the jobs that are admitted in doubt, as they keep withdrawals, and give them to whichever ledger wins. They would need the inputs too, which are on the disk that is taken away, and ids
that no lost write can have used. Admitting only jobs without inputs would help few. The wait ends with one `tidepool broker recover`.

**Not reproduced or tried:** the five minutes without a quorum that were seen once, and the member that was killed at its promotion (journal/old-disks.md).

**Test.** An expected failure in `tests/server/test_ledger_open_bugs.py`.

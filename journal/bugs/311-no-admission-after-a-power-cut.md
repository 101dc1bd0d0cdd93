# 311: after a power cut no job is admitted until most desktops return

State: open. No safe fix exists, as below, and it is [not promised](../../docs/guarantees.md#what-is-not-promised).

**Found by** the independent record of clients' requests, and the journal.

**How it shows.** Every machine loses power. The servers and a few hosts return, and submissions wait.

**Cause.** A ledger that was read from disk waits for most of the hosts that were in touch (`core/witnesses.py`), because only their stamps can show that the servers' disks are old.

**Why no fix was made.** Take two pools in which the servers and the same few hosts have just started. One has had a power cut. In the other those machines went back to snapshots, and the hosts that are off have later stamps. Nothing in reach
differs, so either both admit a job or neither does. In the second that job is lost when the administrator puts the newest disk back, as a halt advises, which breaks P4.

**Built, and thrown away: one host of every lab.** The attendance also listed the labs that were in touch, and the ledger was confirmed by a majority or by one host from each of those. A lab's power
comes back as one, so this is what a power cut looks like. The script for this bug passed, with the job over 5 s after the power returned, and so did all 60 tests of old disks, copies and two histories.

It is unsound even if no host's disk goes back. With everything off, the servers were snapshotted. The first host of each lab returned, and job 2 was acknowledged. The servers went back to the snapshot, the second host of each lab returned,
and another job 2 was acknowledged, in two runs of two on real processes. Under the majority rule neither is.

So the majority is no cautious guess: any two majorities share a host, which has the stamp of the earlier run. Any rule that accepts whichever three hosts of nine return accepts two sets that share none. The ages of the stamps do not help,
as both sets were in touch up to the snapshot. A fixed set of witnesses would be sound, such as most of the hosts that are never switched off, but would wait just as long where those are the ones that stay off.
No test had covered this, and `tests/broker_core/test_core_quorum_of_hosts.py` now does.

**Weighed.** Controllers could keep the jobs that are admitted in doubt, as they keep withdrawals, and give them to whichever ledger wins. They would need the inputs too, which are on the disk that is taken away, and ids
that no lost write can have used. Admitting only jobs without inputs would help few. The wait ends with one `tidepool broker recover`.

Admitting on a few hosts' word with a random skip of ids was weighed too. No id would be used twice, and an older ledger that has taken nothing now gives way ([921](921-newest-disk-erased-on-its-return.md)). But this one would have taken the job,
and putting the newest disk back takes away the only disks that have it. Only a counter that no snapshot restores, such as a physical TPM's, would tell the two pools apart.

**Not reproduced or tried:** the five minutes without a quorum that were seen once, and the member that was killed at its promotion (journal/old-disks.md).

**A second reading** tried the merge of ledgers, which did not exist then: admit at once under skipped ids, and merge if the disks prove old. It fails twice. A merge needs both ledgers, and a return to a snapshot or to the newest disk removes the one that took the job.
And an old ledger would meanwhile admit a revoked user's jobs, and run a second job under a key that had been used. The argument stands.

## Attempt

The fixed set of witnesses was built too: any two of three named hosts confirm the ledger. The broker's core was given 100 random sets of returning hosts, of 12.

| Hosts that return | Confirmed by the majority | By two of the three |
|--:|--:|--:|
| 3 | 0 | 13 |
| 6 | 0 | 59 |
| 8 | 100 | 72 |

It moves the wait to other power cuts, among them many in which most hosts are back. No rule can accept both a set and the rest, so none accepts more than half of all sets. It was not kept.

**Test.** `tests/server/test_what_no_pool_can_know.py` has the wait, and both ways to end it.

# 5520: after a restore, a job that had ended went on from an outlived copy

State: fixed.

**Found by** independent testing of restores and merges. A job had succeeded at checkpoint 10. A desktop came back with checkpoint 3, and 211 of 300 committed lines were replaced.

**Cause.** Only the absence of copies told a restored ledger that a job had ended.

**Fix.** Controllers list every saved job that is not over. If all of them kept running, a saved job that none lists is held as ended, and so is one whose copy turns up later (`lost_saves.py`).

**Test.** `tests/broker_core/test_core_lost_ends.py`.

**Wrong turn.** A controller that had lost only its list passed for one with no jobs. Its hello now says so.

**Cost.** One more write for each saved job after a restore.

**A restarted controller's list** may be two seconds old, so at first it counted only against jobs that were saved at the backup. It now carries the time of the latest save that it has ever had, and counts against its campus's saves up to then. At first one campus's list spoke for all, which held a live job, as independent testing of this fix showed. That compares leaders' clocks, so a difference between them widens the two seconds.

**A lost controller has no list.** So each host notes the last 200 saved jobs that it has seen end, before it drops their copies, and its hello has them. Jobs already wait for every host, so one witness is enough.
That costs a synced write for each such end, and up to 4 KB in each hello and each write of `known.json`. The tests are the last of `test_core_lost_ends.py` and of `tests/acceptance/test_restore_without_holders.py`.

Independent testing of that showed a late note holding a job again that its owner had released. A hold as ended now answers every note.

**Notes can be lost too.** The runner and the holders may all have been wiped, or have seen 200 more ends. So a host now says from which write of the ledger its notes are whole.
If a campus's list is lost and no old ledger was read, each of its hosts must have them from before the backup. One that does not, or is revoked unheard, leaves the campus's saved and unlisted jobs held, for their owners to release.
That keeps the attempt below for the case in which the pool cannot know. It costs a `release` of each such job on a campus with an erased lab, a new host, or nodes of 0.6.0.
At first it held every such job on a real pool, since a controller reports a host just ahead of what it has shown. The leader now reads that first.
The tests are the last of `test_core_lost_ends.py`, and `tests/host/test_notes_of_ends.py`.

## Attempt

Built, run and dropped: holding every job that no controller lists, even if one is lost. That passed the expected failure, but also held every running job of that campus as ended, and six tests of their resuming failed.

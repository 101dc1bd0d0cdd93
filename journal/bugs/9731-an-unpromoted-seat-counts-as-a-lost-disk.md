# 9731: one lost disk stopped a pool of three brokers, if another broker was just taking its seat

State: fixed. The pool waited for an administrator, and lost nothing.

**Found by** `promises-mayhem --snapshots`, seed 230134397. The first broker had been killed, and was rejoining. It had taken its seat, and had not been promoted, when the leader's disk was wiped.
The second broker had every write. But the pool said that two disks were "empty or damaged", and nine jobs never finished.

**Cause.** etcd cannot run a learner alone, so its disk cannot be read, and [counted as empty](2313-two-misreadings-of-etcd.md). That is safe, but a cold start allows only one empty seat.

**Fix.** A member has a file `unpromoted` until it votes. If etcd says that it had no vote, and the file is there, no write counted on that disk, and the cold start does not count it as lost.
Without the file the member was removed, may have been one of a write's two disks, and still counts.

| Option | Verdict |
|---|---|
| Believe etcd's panic alone | Wrong: a removed member panics alike. |
| Go on, but in doubt, as from a copied folder | Tried. That too waits for `broker recover`. |
| Take the seat after the promotion | Wrong: a write could then count on a disk that no seat names. |

**What that left.** The file outlasts a promotion by a moment. A broker that froze just then, while its etcd ran on until it was removed, passed for one that never voted.
A write could then be lost, if the third broker was cut off meanwhile and the leader's disk was lost straight after the removal.

The file now has the member's id, and a member whose own log has its removal counts as lost. That searches etcd's log for raft's encoding of the change, which was tried with 3.4.23 alone.
Deleting the file before the promotion was rejected, as it brings back most of the first bug. `test_a_member_with_no_vote_is_not_called_damaged_and_counts_if_it_may_have_voted` in `tests/server/test_ledger_disks.py` shows it on real members.

# Old and empty disks

## The problem
We assumed that etcd protects itself from a member that comes back with the wrong disk. On 3.4.23 and 3.5.16 alike:

| Disk and situation | etcd alone |
|---|---|
| Empty or old, same leader | Panics or exits |
| Empty or old, the leader has changed | Rejoins silently as a voter |
| Empty or old, and the only other holder of recent writes is down | Forms a quorum with the lagging member, and **loses 100 of 100 acknowledged writes** |

An old disk looks exactly like a current one. So every disk is treated as old: a member that has stopped never votes again.
While the others have a quorum, its broker removes it, and joins as a learner with an empty directory. That takes about a
second with a small ledger. The hard case is the cold start, when nobody has a quorum.

## Options for a cold start
- *Start all three together.* The old and the lagging member can still elect one of themselves first.
- *Read positions from etcd's log, then start the furthest with one empty partner.* It needs a parser for a private format,
  and has no answer when the partner's machine is gone.
- *Keep our own copy of the position on each broker.* To be of use it must be synced on a majority before each answer,
  which is writing replication ourselves.
- *Read the ledger out of each disk, and found a new cluster from the furthest.* Chosen. It uses only etcd's public
  interface, a new cluster id shuts out every stale member, and growing from SQLite is the same code. It costs a copy of the
  ledger: 2.7 to 5.3 s from kill to service for a small one in nine trials of ten, and 10.7 s in the other.

## What was wrong with the first plan
**`--force-new-cluster` loses acknowledged writes.** It is how a disk is read without a quorum, and it drops entries that the
disk does not know to be committed. Of three puts on two members, both disks came back with two. A member learns of a commit
durably only with the next entry, so each write is followed by a second, its seal, before anyone is answered. This doubles
the cost of a commit. Without the seal, the test with two members fails. Our first test had one member, and passed without it.

**The member being read must be cut off.** It has its old id, and makes up entries. It runs with keys that nobody trusts.

**Waiting for every enrolled broker is too strict.** One dead machine would turn any later restart into an outage. So the
ledger lists seats, the brokers that may vote, and a dead broker's seat is cleared. Two voters are no less available than
three with one dead. A property test over seat changes with one bad disk fails if two answers are taken to be enough.

**A learner must not keep its seat.** It has just emptied its disk, so a power cut that wiped one other looked like two lost
disks, and the pool waited for an administrator. One run of random faults in four stopped there. It now gives up its seat
first, and takes it again when it has caught up.

**A second voter is needed before any write.** Until then the founder's disk is the only copy, so the others keep theirs.

## Evidence and limits
The case in the table is a test, with an old and with a wiped disk. The pool waits, names the missing broker, and loses none.
Sixty storms of overlapping kills and pauses, each with a wiped or old disk, went through 118 generations and kept all
44,230 acknowledged submissions. They kill processes, so they do not test that syncs reach the disk.

Two of three brokers cannot restart the pool without an override, where plain etcd could. That is the price of not trusting
either disk. Two old disks at once can lose writes, and then only the stamps notice. A member killed in the instant of its
promotion cannot be read, and counts as empty: it holds nothing that was sealed, but with another disk wiped the pool waits.

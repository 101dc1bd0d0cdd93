# 921: putting the newest disk back erased its ledger

State: fixed, but for a twin's checkpoint.

**Found by** independent testing of the fix of 313. After `recover --without`, the pool halted and asked for the newest ledger. Its broker was started, joined the halted generation and deleted its own ledger unread.

**Cause.** Joining took any running cluster to have all that the joiner's disk has. That holds only for the cluster that the disk was a member of. A cold start, likewise, let a later generation overwrite an earlier one.

**Fix.**
- A member notes its cluster's id. A disk of any other cluster, or in SQLite, is read before its broker joins.
- A ledger is deleted only for one that has its last write. Otherwise it stays, as `set-aside-*`.
- Each founding records the last write at which the ledger was believed (`replication/lineage.py`). If the ledger halts in doubt, and a set-aside one has that write and a later believed one, its broker has
  every member stop, and offers it at the cold start. The offer counts only while the furthest disk is still that halted ledger, so it cannot undo a `recover`.
- A ledger in doubt lets no file be collected. It had skipped a million ids, and so would have called the missing jobs and uploads removed. That was found by reading.

**Rejected.**
- Comparing generations' numbers: two histories can both reach 2.
- Giving the returning disk a higher generation on disk: if its broker were then off for a week, it would beat a pool that had been recovered meanwhile.
- Halting whenever a returning disk has a write that the pool lacks: a given-up voter may well have one that was never acknowledged.
- Taking back any ledger with an unknown write: the one that gave way has such writes too, so the two would swap for ever.

**Wrong turn,** found by independent testing of this fix. A ledger in doubt takes no jobs, but it does take revocations, and giving way undid them. They now pass to the ledger that is taken back, in the table `owed`, and its first leader repeats them before it serves.

**A ledger that was believed.** If the controllers knew nothing of the lost jobs, they confirm the older ledger, and only a client halts it. At first that one never gave way.
Each founding now notes a hash of the ledger's substance, which is all but what a leader writes by itself. A halted ledger whose hash still holds has taken nothing, and gives way too.
Its terms and appointments pass to its successor, so the stamps that it gave out halt nothing. A flag that leaders clear was rejected, as older releases would not clear it.

**Found by reading:** once believed, that ledger had the lost jobs' files deleted, since it called every number below its counter removed. The numbers that a founding skips are now in the table `skipped`, and are never collected.

**When both took work.** If the older ledger has taken a job, a save or any other change, giving way would lose that instead. At first the only remedy was `backup take --set-aside`, which makes a backup of the other.
Its first version fetched the files from running brokers. A run of the manual's own steps showed that the given-up broker has usually been revoked by then, and so neither read its disk nor was served. It now does read it, and the backup is made from that disk alone.
Independent testing then showed that removing one old job let the vault delete a cold file that the set-aside ledger named, after which no backup could be made. A vault now keeps those.

**The merge** (`core/merging.py`). Grafting the lost jobs on had been rejected, as their users, keys, uploads and volumes may all clash. But the table `skipped` says exactly which numbers can only be the other ledger's, and each clash has a safe answer:

| Clash | Answer |
|---|---|
| The user is unknown | She is added, with no token and no administrator's rights. |
| The key was used again, or the inputs were removed | The job is held, and says why. |
| The job is in a volume | It is unpacked into ordinary records. |
| The other side revoked a server that went on here | That one revocation is ignored. Its other withdrawals are repeated. |
| Both ledgers know the job | Its output here stands, since it may have been read. See below. |

A broker offers a set-aside ledger once the pool's has diverged from it. The leader ends its term, builds a core from the merged records as a check, and writes them before it serves. A submission's own row goes last, so a merge that dies can be repeated.
Each number that came back is recorded, so a job that is then removed stays removed. A revoked broker is not listened to, and `backup merge` carries its ledger by hand. A merge costs a change of term, which was not timed on a large ledger.
A job that was running has lost its instance, and goes on from [its checkpoint](2552-given-up-brokers-jobs-lose-their-copies.md).

**Cost.** A member that an earlier release made is read once at its next start. A set-aside ledger stays until an administrator deletes it, and the files of its jobs stay for good. Collection reads it (1061).
If the generation that gave way had changed anything while in doubt, its stamps halt the pool again, now with every job, which is right: that change is lost.

**Tests.** `tests/server/test_newest_disk.py`, `tests/server/test_merged_ledgers.py`, and the last of `tests/vault/test_vault_ledger_files.py`. Their first version killed the brokers before the controller had a stamp of the late jobs, so nothing halted.

**A job that both know.** Its success on the given-up side was dropped, and it ran again. The merge now takes that record and its history, if the job is not over here and its output here is empty, or equal, or from an instance that went on there.
Its results then stand for its readers. That costs a look at each unfinished job in a merge. The tests are in `tests/broker_core/test_core_two_histories.py`.

**Two histories of one job** (`core/twins.py`). If both sides committed different output, either choice takes back some that may have been read. So the other side's record comes back as a twin: a new job that is over, and whose status names the first.
So does a success of a job that was cancelled here. Output that is known to be the start of the pool's makes no twin.

Copying the files to the twin's namespace was rejected, as no broker leads during a merge. They stay in the first job's, which is kept whole until every twin is removed.
Reading showed that the returning broker also trimmed those files, if the job had ended in the pool. It now trims no job that a set-aside ledger knows, and sends them again to brokers that did.
A twin has its checkpoint only if that had reached the vault. It costs its output's share of the quota, and a merge compares every job that both ledgers know.
The tests are in `tests/broker_core/test_core_two_histories.py`, `tests/server/test_merged_ledgers.py` and `tests/vault/test_vault_ledger_files.py`.

Independent testing showed a leader of 0.5.0 deleting a twin's files in the middle of an upgrade. A merge now waits while such a broker answers (`test_no_ledger_is_merged_while_a_broker_of_0_5_answers`).
One that is off is covered by a row of the ledger, `joins`, which is written once every broker has answered as upgraded, and deleted when one answers as older. A merge waits for that row.
A trial made each merge wait until every broker answered. That was safe, but a pool with one broker off would never have got its jobs back, years after its last upgrade.

## Attempt

Built, landed and undone: a twin's write gave the ledger a format that 0.5.0 refuses. Real brokers of 0.5.0 refused it, and the twin's output outlasted them.
But 0.5.0 reads that only once it has won a term, and then exits with its member. In independent testing, stopping one broker of three thus took the pool down.

**No fix is possible for the twin's checkpoint** short of keeping every old copy. A twin arises once the pool has saved the job anew. Run on the core, the other side's checkpoint is kept until just that commit, and is outlived by it, so its holders delete it before any merge.
The pool knows nothing of that checkpoint then. To keep all such copies for a broker that may never return is the design that [failed in 1120](1120-restore-drops-a-stopped-jobs-checkpoint.md#attempt). The job itself has its own checkpoint.

**Still open.** The twin's missing checkpoint is an expected failure in `tests/broker_core/test_core_known_limits.py`.

# 11442: a second restore undoes the restored pool's latest hold or release

State: fixed. It came from the fix of [11162](11162-second-restore-ignores-changes-of-access.md).

**Found by** independent testing of the repairs to restores. The restored pool released a job and held it again, and held another and released it. A second restore took the old ledger's release of the first and its hold of the second, and named neither.

**Cause.** Values were compared, so a side that had changed a job and changed it back counted as not having changed it.

**The first fix** read traces: a version that had risen by two, or an instance that a hold had ended. An edit that was undone left none, nor did a hold of a queued job. And a version also rises when holders change, so jobs stayed held that only the old ledger had released.

**Fix** (`chosen_at`, `backup/old_choices.py`). Each hold, release and edit notes the number of its write beside each thing that it sets: in the submission if it named all of that, and otherwise in the job's record.
A side has changed what it has set since the last write that both ledgers have. That needs no common ancestor, so the old ledger's release is now taken after a later backup too.

**Rejected.** Letting the higher number win. A rehearsal's numbers are higher than the real pool's.

**Cost.** About ten bytes for each thing that was set. Brokers of 0.6.0 note nothing, so their changes are still told by their values, and one that they undid is not seen. Nor is a hold of a job that was held already, which writes nothing.

**Tests.** `test_what_the_pool_set_by_hand_stands_though_it_set_it_back` and its neighbours, in `tests/server/test_repeated_restores.py`.

# 11442: a second restore undoes the restored pool's latest hold or release

State: fixed for changes that leave a trace, and open for the others. It came from the fix of [11162](11162-second-restore-ignores-changes-of-access.md).

**Found by** independent testing of the repairs to restores. The restored pool released a job and held it again, and held another and released it. A second restore took the old ledger's release of the first and its hold of the second, and named neither.

**Cause.** Values were compared, so a side that had changed a job and changed it back counted as not having changed it.

**Fix** (`_Picker._was_changed_back`). A held job stays held if it has run since, if its record's version has risen by two, or if it is an array's task with no record, where nothing would show a change. A released one stays released if its history has an instance that a hold ended. The restore names both.

**Cost.** A version also rises when holders change, so a job that only the old ledger released can stay held, and an array's tasks that have never run always do. It is named.

**Still open.** There is no trace of an edit that was undone, or of a hold and release of a job that was not running, so the old ledger's edit or hold is taken. Versions cannot tell those from a job's own progress. A fix needs a count of changes by hand in the records, which changes their format.

**Tests.** `test_a_second_restore_keeps_a_hold_that_was_made_again` and the next, in `tests/server/test_repeated_restores.py`. The case of a job that was not running is an expected failure.

# 11562: a dataset that a rehearsal put again took the real one's place

State: fixed. It came from the fix of [11044](11044-rehearsal-leaks-into-the-real-restore.md), and was never released.

**Found by** independent testing of restores. A rehearsal put a test file under a dataset's name, and its folder was not erased. After the real restore, jobs read the test file, and the real one was gone.

**Cause.** A merge lets a version replace one that its ledger knew. That deletes on the word of a folder that may be a rehearsal's.

**Fix** (`without_replacements` in `backup/rehearsals.py`). Such a version comes under another name, which the restore gives. If it has the same files, only a tighter binding or an unsharing counts, and that [waits for the review](11443-rehearsals-removal-unshares-a-dataset.md).

**Cost.** If that folder was a real restore's, which no controller had served yet, the name has the older version until its owner puts it again.

**Test.** `test_a_dataset_that_a_rehearsal_put_again_stays_as_it_was` in `tests/server/test_repeated_restores.py`.

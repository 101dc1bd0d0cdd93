# 5520: after a restore, a job that had ended went on from an outlived copy

State: fixed, unless a controller was lost or restarted too.

**Found by** independent testing of restores and merges. A job had succeeded at checkpoint 10. A desktop came back with checkpoint 3, and 211 of 300 committed lines were replaced.

**Cause.** Only the absence of copies told a restored ledger that a job had ended.

**Fix.** Controllers list every saved job that is not over. If all of them kept running, a saved job that none lists is held as ended, and so is one whose copy turns up later (`lost_saves.py`).

**Test.** `tests/broker_core/test_core_lost_ends.py`.

**Wrong turn.** A controller that had lost only its list passed for one with no jobs. Its hello now says so.

**Cost.** One more write for each saved job after a restore.

**Left.** A restarted controller's list may be two seconds old, so it counts only against a job that was saved at the backup. A lost controller has none. A salvaged ledger closes the second gap for such jobs ([4503](4503-salvage-omits-output.md)). The expected failure is in `tests/broker_core/test_core_open_faults.py`.

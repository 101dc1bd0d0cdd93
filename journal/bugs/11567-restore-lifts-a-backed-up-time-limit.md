# 11567: a restore lifted a time limit that its own backup had

State: fixed. It was never released.

**Found by** independent testing of restores. A controller was off through one restore and an `edit`, and returned after a second. The job had no limit again.

**Cause.** A controller's list may lift a limit if it has seen a write that the ledger lacks. This one's was lost in the first restore, and so was older than the edit.

**Fix** (`lost_last` in `core/outbox.py`). That write must be of the last era that the ledger had before its recovery, or a later one.

**That was only half.** The script that had shown it still failed: a lost save that comes back brings its limits too, even after a single restore. It now leaves each limit that was [set by hand](11442-second-restore-undoes-the-latest-hold.md) in a later era (`_set_since` in `core/recovery/lost_saves.py`).

**Tests.** The last of `tests/broker_core/test_core_lost_ends.py`, and `test_a_controller_from_before_the_first_restore_lifts_no_limit_in_the_second` in `tests/server/test_repeated_restores.py`.

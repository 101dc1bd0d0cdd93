# 11567: a restore lifted a time limit that its own backup had

State: fixed. It was never released.

**Found by** independent testing of restores. A controller was off through one restore and an `edit`, and returned after a second. The job had no limit again.

**Cause.** A controller's list may lift a limit if it has seen a write that the ledger lacks. This one's was lost in the first restore, and so was older than the edit.

**Fix** (`lost_last` in `core/outbox.py`). That write must be of the last era that the ledger had before its recovery, or a later one.

**Test.** `test_a_controller_from_before_the_first_restore_lifts_no_limit_in_the_second` in `tests/server/test_repeated_restores.py`.

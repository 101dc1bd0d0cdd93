# 11001: after a reboot in an outage, a job that had printed much stayed `restoring` for good

State: fixed. It cost time, and no answer.

**Found by** independent testing of the core.

**Cause.** A parked capture's output can have three parts: uploaded, carried, and uploaded after the reboot. The ledger kept only the receipts that led on from the committed head, so no trial from that draft could ever be saved. Having two holders passed for being savable, so it was not given up either.

**Fix.** The ledger keeps one receipt for each stretch that the vault has vouched for. A trial whose output lacks receipts counts as unsavable.

**Test.** `tests/broker_core/test_core_kept_drafts.py`: the receipts on both sides.

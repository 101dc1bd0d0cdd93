# 4516: The audit log omits jobs of a batch, and some recoveries

State: fixed.

Found by independent testing of 0.5.0.

**Cause.** The list of ids was cut at 80 characters, and only a review logged a recovery.

**Fix.** A batch has an entry for each range of ids, and every acceptance has one.

**Test.** `test_core_rights_and_charges.py`.

**Cost.** None.

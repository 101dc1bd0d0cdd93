# 4414: Jobs that end together pass the quota, and `remove` frees none

State: fixed.

Found by independent testing of 0.5.0.

**Cause.** An end's commit did not check the quota. An upload that was offered twice kept its pin and its charge.

**Fix.** Such an end holds the job. A removed job's pinned uploads are no longer charged.

**Test.** `test_core_rights_and_charges.py`.

**Cost.** None.

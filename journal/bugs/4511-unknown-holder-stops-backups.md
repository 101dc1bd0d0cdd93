# 4511: A merged job on an unknown host crashes `status` and `backup take`

State: fixed.

Found by independent testing of 0.5.0.

**Cause.** The view assumed that every holder is enrolled.

**Fix.** Such a holder is shown as away.

**Test.** `test_core_lost_writes.py`.

**Cost.** None.

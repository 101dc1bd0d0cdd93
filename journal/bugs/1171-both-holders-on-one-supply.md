# 1171: a free slot brought both holders onto one power supply

State: fixed.

**Found by** independent testing of the core. With no fault, 3 of 6 jobs had a holder swapped for one with a free slot, in the other holder's building. They were stranded when that went off.

**Cause.** Sharing power only ranked a lab lower, so it was taken when no other had a slot. The choice of a holder with a shorter queue had the same gap.

**Fix.** Both leave out the other holder's supply while a lab on another would take the copy. A host that has an older copy still comes first, as the manual says.

**A test that could not fail.** The first that was written passed without the fix. It now fills the other labs by their slots, and opens the idle one last.

**Cost.** Such a job may have to fetch its copy at a restore.

**Test.** The last of `tests/site/test_site_power.py`.

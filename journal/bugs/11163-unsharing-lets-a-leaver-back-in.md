# 11163: making a dataset private let a leaver read it again

State: fixed.

**Found by** independent testing of the fix of [10301](10301-replaced-dataset-loses-its-campuses.md), with a rerun that had a new script.

**Cause.** A dataset with no group was open to anyone whose job had been given its files.

**Fix.** It remembers the group that it was last shared with, and only that group's users keep it.

**Test.** `test_a_rerun_heeds_a_later_binding_and_the_group` in `tests/broker_core/test_core_datasets.py`.

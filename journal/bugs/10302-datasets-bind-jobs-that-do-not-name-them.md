# 10302: datasets refused sound jobs

State: fixed.

**Found by** independent testing of procedures and connectors. A copy for another campus blocked both datasets, a colleague's dataset bound one's own copy of the file, and a replaced one failed a colleague's calls.

**Cause and fix.** As [10301](10301-replaced-dataset-loses-its-campuses.md). A client of 0.6.0 sends no name, so with two copies for different campuses it must give `--campus`.

**Tests.** `test_each_name_of_the_same_files_has_its_own_campuses` in `tests/broker_core/test_core_datasets.py`, and those of 10301.

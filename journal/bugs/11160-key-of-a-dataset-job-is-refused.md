# 11160: the key of a job that reads a dataset was refused after the upgrade

State: fixed. The fix of [10301](10301-replaced-dataset-loses-its-campuses.md) caused it, and no release had it.

**Found by** independent testing of that fix, with an input that had been touched.

**Cause.** The client's hash of a submission now covered the dataset's name. **Fix.** It leaves the name out, and the broker compares that by itself.

**Test.** `test_a_key_tells_datasets_apart_though_their_names_are_not_in_its_contents` in `tests/broker_core/test_core_datasets.py`.

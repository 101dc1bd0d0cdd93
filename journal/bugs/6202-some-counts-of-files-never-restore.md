# 6202: a job with 5,000 files in /work is never restored

State: fixed.

**Found by** a new test for [6201](6201-the-shim-shows-to-profilers-and-limits.md). Its restore computed until it was given up, each time. With 30,000 files it did not.

**Cause.** A folder that is in use has more than one entry in the shim's table, and its names were indexed for each. The index has room for 1.5 to 3 times the names, so some counts filled it, and the search for a free slot never ended. 0.5.0 has the same code.

**Fix.** A listing is indexed once. That is on the restoring side, so it serves stored snapshots too.

**Test.** `test_a_working_folder_whose_names_fill_over_half_of_the_index_is_restored`, in `tests/snapshot/test_identity.py`.

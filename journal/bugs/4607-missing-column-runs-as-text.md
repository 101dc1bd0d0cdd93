# 4607: a missing column such as `{treatment.group}` ran as text

State: fixed. Found by independent testing of sweeps.

**Cause.** Only braces around a plain identifier were required to name a column.

**Fix.** So is anything that may be a heading (`model/rows.py may_be_a_column`). Ranges, counts of repeats and programs for awk stay text.

**Cost.** Other text in braces that looks like a heading must be doubled.

**Test.** `tests/client/test_given_values.py::test_a_missing_column_is_refused_whatever_its_name`.

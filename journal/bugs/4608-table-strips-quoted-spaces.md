# 4608: a table's value lost its quoted outer spaces

State: fixed. Found by independent testing of sweeps.

**Cause.** Every cell was stripped, as `csv` does not say which were quoted.

**Fix.** The line as written tells that. It costs a second reading of each line.

**Test.** `tests/client/test_given_values.py::test_only_quotes_keep_outer_spaces`.

# 6614: a row that was commented out, or a total, ran as a job

State: fixed. Found by independent testing of connectors.

**Fix.** Both are refused with their line. A total is refused only if it really is the sum of a column, and otherwise still warned of. A first column of colours, or one in which every value starts with `#`, is no comment.

**Weighed.** Skipping the row would drop a sample called `#2` in silence. A row of units cannot be told from a job.

**Test.** `tests/client/test_tables.py::test_a_broken_table_is_refused_with_its_line`.

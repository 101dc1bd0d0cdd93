# 11549: a table gained a row, or a row's values shifted

State: fixed.

**Found by** independent testing of the clients. 0.6.0 has it too.

**Seen.** After `cat` of two tables that Excel had saved, the second header ran as a job. With a spare column at the end, `1,000,0.2` ran as 1 and 000.

**Cause.** Only the first byte order mark was removed, so the header did not look repeated. A nameless column counted as part of the header.

**Fix.** A mark is removed at the start of any line. A value in a nameless last column is refused. An exception for notes [failed](11793-a-spare-column-still-shifts.md).

**Cost.** Notes need a name for their column.

**Test.** Two cases of `test_a_broken_table_is_refused_with_its_line`.

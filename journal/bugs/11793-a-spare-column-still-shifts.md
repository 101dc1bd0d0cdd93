# 11793: a table with a spare column still shifted, or ran its header

State: fixed.

**Found by** independent testing of the clients' fixes.

**Seen.** Under `n,kind,` the row `1,000,large` ran as 1 and 000. Two joined tables with one named column and a spare one ran the second header as a job, which came with the fix of [11549](11549-tables-shift-or-gain-a-row.md).

**Cause.** Words beside a number were taken for a note, but a shifted row has the very same bytes. The header's width was counted without its spare column.

**Fix.** Any value in a nameless last column is refused. The whole header is counted.

**Cost.** A column of notes needs a name.

**Test.** `test_a_broken_table_is_refused_with_its_line`. Its case that let a note pass now has an empty cell there.

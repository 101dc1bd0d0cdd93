# 6511: a table within its limit could take over 4 GB to read

State: fixed.

**Found by** independent testing of 0.5.0, with 228 MB.

**Cause.** Its text was copied at four bytes a character, besides a string for each cell.

**Fix.** Lines are read from its UTF-8.

**Test.** `tests/client/test_table_memory.py`.

**Cost.** None.

**Left.** The cells remain. See the figure in [the limits](../../docs/limits.md).

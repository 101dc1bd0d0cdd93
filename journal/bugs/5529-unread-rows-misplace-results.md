# 5529: `fetch --into` could misplace results while the vault could not read a table

State: fixed.

**Found by** an independent reading of 0.5.0. `{1}` stayed in the path, and a column called `id` gave way to the job's.

**Cause.** A row that could not be read looked like no row.

**Fix.** The view says `lacks_row`, and the client refuses to fill a template or a rerun from it.

**Test.** `tests/api/test_unread_rows.py`.

**Cost.** None.

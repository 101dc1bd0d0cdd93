# 4316: a job that prints much is stopped as a host's fault

State: fixed.

**Found by** independent testing of saves, on a real pool, with jobs that printed 5 MB a second.

**Cause.** `last_mark` measured the file of marks, and then read to its end. A mark that was added in between made the read too long to unpack.

**Fix.** It reads just one mark. It also took any error for "no marks", and now takes only a missing or empty file for that. This costs nothing.

**Test.** `tests/runtime/test_output_channels.py` forces the race.

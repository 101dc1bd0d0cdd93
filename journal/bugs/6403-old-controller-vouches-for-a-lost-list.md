# 6403: a controller of 0.5.0 that had lost its list passed for one with no jobs

State: fixed.

**Found by** reading the fix of 5520.

**Cause.** Its hello lacks the field that says so, and the default was that the list is whole. After a restore, its saved jobs were held as having ended.

**Fix.** A restarted controller that does not say is taken to lack its list.

**Test.** `tests/broker_core/test_core_lost_ends.py`.

**Cost.** Until it is upgraded, its list shows no job to have ended.

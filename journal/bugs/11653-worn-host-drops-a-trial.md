# 11653: a host that reached its `daily_writes` dropped a trial unsaved

State: fixed. It cost time, and no answer.

**Found by** looking for other stops that take no last capture.

**Cause.** Only a runner was given one more save.

**Fix.** A trial is given it too.

**Test.** `tests/host/test_stops.py`: a trial on a host that has written enough is saved before it goes.

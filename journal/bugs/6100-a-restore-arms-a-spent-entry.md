# 6100: A restore armed a spent `EPOLLONESHOT` entry

State: fixed.

**Found by** reading the fix of 5104, which no release had. A listener reported its next connection.

**Cause.** The entry is armed so that it can fire, and stayed so if its file was not ready.

**Fix.** One that does not fire has its events taken away again.

**Test.** `tests/snapshot/test_spent_events.py`.

# 10120: a reboot during a save took no last capture, and blamed the disk

State: fixed. It cost time, and no answer.

**Found by** independent testing of stops, with a job that rewrites 100 MB on a link of 100 Mbit/s.

**Cause.** A capture that is short of memory first gives up the one before it, which is normally a draft that a peer has. A last capture does not wait for that answer, so it gave up an open proposal. The core took that for damage, and ended the instance. The captures before a time limit or a size limit met it too.

**Fix.** An open proposal is never given up. The last capture overflows to the disk that is kept for it.

**Cost.** Such a capture may be slower, by what it writes.

**Test.** `tests/host/test_last_captures.py`: a last capture that is short of memory leaves the open proposal alone.

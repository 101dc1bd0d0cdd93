# 6101: A pipe with no reader lost its bytes and its size

State: fixed.

**Found by** comparing random states at a restore. A reader that came through `/proc` would have missed them.

**Cause.** The engine copies a pipe only through a reader.

**Fix.** It opens one of its own for a moment. That also saves the FIFO of 5112.

**Test.** `tests/snapshot/test_descriptions.py`.

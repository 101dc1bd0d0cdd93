# 6503: a repeated `rerun --key` with new inputs failed once the first job was removed

State: fixed.

**Found by** independent testing of 0.5.0.

**Cause.** The client first asked for the removed job's spec.

**Fix.** With a key, it goes on, and the broker recognises the repeat.

**Test.** `tests/api/test_repeated_reruns.py`.

**Cost.** None.

**Left.** Inputs that name a sweep's columns need its rows, so that repeat still fails, and changes nothing.

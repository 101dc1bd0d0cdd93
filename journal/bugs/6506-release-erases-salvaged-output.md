# 6506: `release` erased the salvaged output of jobs that could not run again

State: fixed.

**Found by** independent testing of restores.

**Cause.** A release cuts the output back to the last save, though no copy of that may be left.

**Fix.** The record keeps the end until an instance starts. A hold or a cancellation before then puts it back.

**Test.** `tests/broker_core/test_core_after_salvage.py`.

**Cost.** One more field in such a record.

# 986: `release --memory` of a VM succeeded, and changed only the booking

State: fixed.

**Found by** independent testing of every promise.

**Cause.** Only `rerun --resume` checked that a guest keeps its size.

**Fix.** `release` refuses too.

**Cost.** None.

**Test.** The last of `tests/broker_core/test_core_exports.py`.

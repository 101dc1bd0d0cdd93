# 6510: after a restore, a failed job that awaited its export ran again, or its holders were called empty

State: fixed.

**Found by** independent testing of restores.

**Cause.** Its controller still lists such a job, which passed for its being unfinished. A salvage did find it ended, but drains took every ended job to have no copies.

**Fix.** The list says that it has ended, so it is held. Drains count the copies of an ended job that was listed, or whose export was still to come.

**Test.** `tests/broker_core/test_core_after_salvage.py`.

**Cost.** None.

# 766: a revocation made during a restore's review hid a lost one

State: fixed.

**Found by** reading the code for 706.

**Cause.** The manual says to revoke a controller that is gone while the review waits. That withdrawal took the next number, which a lost one had. When a controller then showed the lost one, it passed for already logged, and was not repeated.

**Fix.** The first new withdrawal of a review skipped a million numbers. Since 952, the recovery itself skips.

**Test.** `test_a_revocation_during_the_review_takes_no_lost_ones_number` in `tests/broker_core/test_core_trust.py`.

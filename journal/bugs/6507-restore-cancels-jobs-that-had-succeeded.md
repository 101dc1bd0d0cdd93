# 6507: a restore cancelled an array's jobs that had succeeded before its cancellation

State: fixed.

**Found by** independent testing of restores.

**Cause.** The withdrawal named the array, and not the jobs that had ended by themselves.

**Fix.** It lists them as ranges. They run again or are held, as other ended jobs are.

**Test.** `tests/broker_core/test_core_after_salvage.py`.

**Cost.** Up to 5 KB in a withdrawal.

Beyond 300 ranges the whole array was still cancelled ([7505](7505-restore-cancels-a-large-arrays-successes.md)).

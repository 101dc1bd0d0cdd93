# 4413: a rerun waited for itself

State: fixed.

**Found by** independent testing of 0.5.0, with `rerun 1 -i job:1/part`.

**Cause.** Only earlier submissions can be named, so cycles were thought impossible. But a rerun stands for the jobs that it runs again.

**Fix.** `require_no_cycle` follows the rerun's parents, and refuses it if one cannot succeed before it has.

**Test.** `test_a_rerun_cannot_wait_for_itself`, directly and through a child.

**Cost.** None known.

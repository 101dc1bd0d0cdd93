# 11797: of two rules that changed one input at once, the second failed

State: fixed before any release. It came with the fix of [11546](11546-a-changed-input-stays-in-the-job.md).

**Found by** independent testing of the clients' fixes.

**Seen.** Two jobs each made an index in their SQLite input. The second's results were refused.

**Cause.** Each changes its own copy, and two copies cannot be merged.

**Fix.** The second runs again on what the first has left, as if they had run in turn. A change from outside the run still fails it.

**Not chosen.** Dropping the second change with a warning: a later rule would read half of the work.

**Cost.** If each of n jobs at once changes that input in its own way, the last runs n times.

**Test.** `test_rules_that_change_one_input_at_once_both_leave_their_change`.

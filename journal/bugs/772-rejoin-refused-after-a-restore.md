# 772: after a restore, a node that had joined since the backup could not repeat its join

State: fixed.

**Found by** independent testing of the operator's tools.

**Cause.** A member that a recovery takes back has no key on record, so its own key passed for another machine's.

**Fix.** A join that is refused so is sent again with the node's certificate, from which the ledger learns the key. Taking any key for such a member would have let anyone with the lab's token have its name.

**Test.** The last of `tests/server/test_two_histories.py`.

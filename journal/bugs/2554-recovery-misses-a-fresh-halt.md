# 2554: a recovery missed a halt that had only just been shown

State: fixed.

**Found by** a test that failed once under load: the pool halted again after `broker recover`. Its logs were not kept. The cause was found by reading, and shown with a ledger whose writes are held back.

**Cause.** A broker's state shows a halt before it is durable. A recovery ends the term, which dropped that write. The next term found no halt and took the administrator's word as spent, and was then shown the same stamp.

**Fix.** A halted leader commits before it ends its term for a recovery or a merge.

**Test.** The last of `tests/server/test_group_commit.py`.

# 928: a broker that was partly cut off called its sound ledger damaged

State: fixed.

**Found by** independent testing of the core, under cuts of over 75 s. It showed in one run of two.

**Cause.** The others removed the silent broker's member, and its etcd still heard of that. Run alone to be read, such a member has no voter, and etcd panics. Any failure to read a member was called damage.

**Fix.** That panic is told from the rest, and reports nothing. The disk still counts as empty, which is safe: the cluster that committed the removal has every write before it.

**Cost.** None.

**Test.** `test_a_member_that_heard_of_its_own_removal_is_not_called_damaged` in `tests/server/test_newest_disk.py`.

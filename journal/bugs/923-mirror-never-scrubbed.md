# 923: the mirror was never checked

State: fixed.

**Found by** independent testing of the fix of 313. With both of the mirror's files damaged or deleted, `brokers --wait` allowed the wipe of the only sound ledger.

**Cause.** The holder verified its files only when it opened them, and then answered from memory.

**Fix.** It scrubs them as the first broker does, and reopens them on any finding, which mends them or has the whole ledger sent.

**The same elsewhere.** The first broker's scrub passed files that had been deleted, or were damaged alike. Each copy must now match its checksum, and have the last write.
A first broker with both files damaged exited and advised a restore, although the mirror was whole. It now keeps them as `.damaged`, and takes the mirror's ledger. Its note of its last write is kept, so a mirror that was behind halts the pool.

**Cost.** Up to 1% of the second broker's time.

**Test.** `test_either_of_two_brokers_finds_its_ledger_spoilt_and_copies_the_others` in `tests/server/test_two_disks.py`.

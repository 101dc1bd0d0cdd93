# 920: `revoke` of the second of two brokers handed nothing over

State: fixed.

**Found by** two independent tests, of the fix of 313 and of the operator's procedures. The first broker was wiped, and the second revoked and erased while it refilled the first. 8 of 8 jobs lost their results.

**Cause.** `Departures` took a leader on SQLite to have every file. That was true until 313 let one lead from an empty vault.

**Fix.** The second hands over like any other broker. Only the keeper of the ledger must be level with it, so a third broker that joined and does not run holds nothing up, and excuses nothing.
A file that the first knows to be damaged counts as lacking. So does a ledger in doubt that has not yet been compared with the leaver's mirror (925).

**Cost.** `revoke` of a running second waits for the refill. One that does not answer is revoked as before.

**Test.** `test_the_second_is_not_revoked_while_the_first_lacks_its_files` in `tests/server/test_two_disks.py`.

# 851: restoring a backup of 0.3.0 by the manual waited for ever

State: fixed.

**Found by** `drills.procedures restore-0.3.0`.

**Cause.** Step 3 was `brokers --wait`, and step 4 said what to do if the ledger was still in doubt afterwards. But a broker in that doubt is not ready, so step 3 never ended, and printed only "broker1 is not ready".

**Fix.** The command prints the state of each broker that is not ready, which names the remedy, and the manual says that this is when to take step 4.

**A design that was dropped.** Exiting with 1 in that state would fail `broker recover DIR && brokers --wait`, since the broker acts on `recover` a moment later.

**Cost.** None.

**Test.** `test_it_says_what_a_broker_waits_for` in `tests/cli/test_waiting_for_brokers.py`.

# 927: with two brokers, a repeated `submit` was acknowledged with its inputs on one disk

State: fixed.

**Found by** independent testing of the operator's procedures. A `submit` was interrupted while its part crossed a thin link, and the repeat was acknowledged at once. The first disk was then lost, and the job held for good.

**Cause.** 313 made a write wait for the second broker, but an offer asked only the one voter what it lacked.

**Fix.** With one voter, an offer asks every broker that answers, and wants again what any lacks. That covers results, checkpoints and borrowed parts too. A broker that has just failed to store something in
that namespace is left out, as a write leaves it out, or the upload would never end.

**Rejected.** Waiting for the copies under way: they are known only to the broker that took the part, and the offer may come through the other.

**Cost.** A round trip to the second broker in each offer. A part that is in flight is sent twice.

**Test.** `test_an_offer_waits_for_the_second_broker_as_a_write_does` in `tests/vault/test_vault_levels.py`.

# 1004: after one failed copy, offers never again waited for the second of two brokers

State: fixed.

**Found by** reading, in independent testing of the fix of 927.

**Cause.** A broker that has failed to store a part is left out of the offer that follows, or the upload would never end. That note never expired, so a later upload of the same files was acknowledged from one disk, with the second well again.

**Fix.** The note holds for offers that begin within 30 s.

**Rejected.** Letting one offer use it up: two clients may upload the same files at once.

**Cost.** A client that pauses for longer before its offer sends those parts again, if the second broker still cannot store them.

**Test.** `test_an_offer_waits_again_for_a_broker_that_once_failed_to_store` in `tests/vault/test_vault_levels.py`.

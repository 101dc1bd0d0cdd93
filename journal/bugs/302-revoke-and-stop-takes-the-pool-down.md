# 302: "revoke and stop the old one" took a one-broker pool down

State: fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** If the old broker was stopped within a second of `revoke`, the new one had no ledger and waited for ever.

**Cause.** The revocation was written to SQLite, and only the roster that followed from it began the move to etcd.

**Fix.** The order is reversed (`broker/departures.py`). The files are handed over, the ledger moves to etcd, every remaining broker must vote, and only then is the revocation written. The answer waits until etcd itself says that the broker has no member and no seat, so neither a quorum nor a cold start needs it. Each step is short and answers `unavailable` until it is done, so released clients wait too.

**Twins.** Revoking a running broker of three while another was dead left no quorum. It is now refused, and names the dead one.

**A death just after the revocation** left the heir without a quorum, until someone started the old broker or ran `recover --without`. The heir now gives it up by itself, if their two seats are all that its disk has and the roster names only the heir.
Ids then jump, as after `--without`. A death before the heir has that roster is [922](922-pools-that-shrank-to-one-or-two.md): the old broker may be going on alone, and `revoke` has not answered.

**Cost.** `revoke` of a broker takes some seconds. If it is given up after the move has begun, the ledger stays in etcd and needs both brokers until it is repeated.

**Test.** `test_the_only_broker_can_be_erased_as_soon_as_it_is_revoked` in `tests/server/test_changing_brokers.py`, and `test_the_heir_goes_on_if_the_old_broker_dies_just_after_its_revocation`.

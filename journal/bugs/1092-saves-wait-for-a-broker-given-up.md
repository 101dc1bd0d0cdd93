# 1092: after `recover --without`, saves wait until that broker is revoked

State: fixed.

**Found by** independent testing of two brokers. The second led, and a job stayed at one checkpoint for 20 s, with no reason in `status`. Saves resumed on `revoke`, which is the manual's next step.

**Cause.** `--without` takes a broker out of the ledger's quorum. The vault needs a majority of the roster, which only `revoke` changes.

**Fix.** A founding records whom it gave up. Once its ledger is believed, the leader lists them in the roster as newcomers, which the vault does not count until they vote again. `tidepool brokers` warns while one disk has the new writes.

This had been put off, because such a broker may return with the only copy of its files. But the vault now counts just as it does after `revoke`, the manual's next step, and files under skipped numbers are never collected ([921](921-newest-disk-erased-on-its-return.md)).

**Test.** `test_the_second_broker_takes_uploads_once_the_first_is_given_up` in `tests/server/test_two_disks.py`.

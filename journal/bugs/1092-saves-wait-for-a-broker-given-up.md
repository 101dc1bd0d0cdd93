# 1092: after `recover --without`, saves wait until that broker is revoked

State: open. It costs only time.

**Found by** independent testing of two brokers. The second led, and a job stayed at one checkpoint for 20 s, with no reason in `status`. Saves resumed on `revoke`, which is the manual's next step.

**Cause.** `--without` takes a broker out of the ledger's quorum. The vault needs a majority of the roster, which only `revoke` changes.

**Not built.** Counting it as a newcomer until it votes again. That also decides when the ledger keeps a spare, and when a majority's lack of a file proves it lost. A broker that was given up may return with the later
ledger and the only copy of its files ([921](921-newest-disk-erased-on-its-return.md)), so a slip there would lose data. The command and the manual now say what waits.

**Test.** An expected failure in `tests/server/test_two_disks.py`.

# 1009: after the upgrade of two brokers from 0.3.0, the mirror was hollow and counted as level

State: fixed.

**Found by** independent testing of upgrades. `brokers --wait` returned, the first disk was lost, and the mirror had no sound ledger. With no fault, its scrub called a sound disk damaged.

**Cause.** A mirror is known by its checksum. A ledger of 0.3.0 has none, nor has an empty mirror, so the one was taken for a copy of the other and sent only the new writes.

**Fix.** No checksum stands only for an empty ledger. Any other is sent whole, once it has one.

**Cost.** None.

**Test.** `test_an_empty_mirror_is_sent_all_of_a_ledger_that_has_no_checksum_yet` in `tests/server/test_two_disks.py`.

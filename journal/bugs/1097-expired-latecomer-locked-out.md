# 1097: after a restore, a host that had joined since the backup could not renew an expired certificate

State: fixed.

**Found by** independent testing of the operator's tools.

**Cause.** A restored pool takes such a host back when a controller reports it. With an expired certificate it reaches no controller, and a renewal was only for hosts on record.

**Fix.** A renewal takes it back too, on the same certificate, once the review has repeated the lost revocations.

**Cost.** None.

**Test.** `test_a_host_that_joined_since_the_backup_renews_after_its_expiry_unless_revoked` in `tests/acceptance/test_after_a_restore.py`.

# 4512: A restore revokes hosts that had rejoined

State: fixed.

Found by independent testing of 0.5.0.

**Cause.** The revocation was repeated, and the later replacement was not.

**Fix.** Only a name's last revocation or replacement is repeated. See 4509.

**Test.** `test_core_lost_writes.py`.

**Cost.** None.

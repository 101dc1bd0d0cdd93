# 11204: whoever stole the old key can capture a host that was off

State: open. [No fix is possible](../changing-the-key.md#how-the-other-nodes-follow): a lone broker knows nothing that its backup lacks.

**Found by** independent review of 0.6.0's records.

**Cause.** A node that missed `broker rekey` follows any successor that the old authority has signed, and the thief can sign one, if he answers at the servers' addresses. With an enrolled host he can also [offer a false save](../changing-the-key.md#old-signatures) for an older job, after a restore.

**Test.** The last of `tests/deploy/test_rekey.py` is an expected failure. The false save has none.

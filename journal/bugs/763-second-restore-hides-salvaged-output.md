# 763: a second restore lost salvaged output that its backup had

State: fixed.

**Found by** independent testing of the fixes to the vault.

**How it showed.** After a restore with `--salvage`, a backup was taken before a job's next save. Restoring that gave 2 of the 294 bytes that it held.

**Cause.** A new gap was merged with one that ended where it began, although salvage had filled that one. A gap is read only if it is whole.

**Fix.** Only gaps that the same leader has made are merged, as when holders give back later and later saves. Those may be of different histories, and the merged gap shows nothing of the one that lost.

**Test.** The last of `tests/broker_core/test_core_trust.py`.

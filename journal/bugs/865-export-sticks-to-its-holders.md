# 865: a checkpoint could not be fetched from holders that were full or cut off

State: fixed.

**Found by** independent testing of the fix of [417](417-no-export-from-reclaimed-holders.md). One `fetch --checkpoint` waited on a holder that reached no broker. Others failed for as long as other jobs took the holders' disks.

**Cause.** Only a reclaimed holder counted as unable to export.

**Fix.** So does one that is cut off, or has refused. The copy then goes to a host that is neither, for up to four refusals.

**Wrong turn.** Asking for any better holder chose the same host again, as one with a copy comes first.

**Cost.** The first `fetch` may still be refused, while the copy moves.

**Test.** `test_a_checkpoint_is_exported_by_another_host_than_those_that_cannot` in `tests/site/test_site_waits.py`.

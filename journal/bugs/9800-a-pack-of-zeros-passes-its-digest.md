# 9800: a holder vouched for a save that rested on a zeroed or misplaced pack

State: fixed before any release.

**Found by** reading the [new digest](../cost-of-a-save.md). A fingerprint of zeros is zeros, so a pack that the disk had zeroed whole matched its own digest, which BLAKE3 had never allowed.
The read-back of a save saw a wrong sum, fell back on the digests, and let the save count. A restore would still have refused that copy, but the older checkpoint could have gone by then.

A whole pack of the same size in the wrong place, as a lost write leaves, passed in the same way, and under either digest.

**Fix.** A pack must have as many pages as its address says. Once any sum is wrong, the doubted packs are checked against the manifest too.
A misplaced pack in a group that has no sum, as after a restart, was at first left to the next scrub: unpacking all such groups would cost every save a hash of the whole copy.

**Test.** `test_nor_on_a_write_that_was_lost_or_misplaced` in `tests/checkpoint/test_copy_rot.py`.

## After a restart

That case is fixed too. A holder remembers the digest of each pack with no sum once it has checked that pack against a manifest, as it does for every copy when it starts. A save unpacks only those whose digest it has not seen at that address.
That costs about 100 bytes of memory for each pack from before the restart, or 8 MB for 10 GB. The same test shows it, and the next that nothing else is unpacked.

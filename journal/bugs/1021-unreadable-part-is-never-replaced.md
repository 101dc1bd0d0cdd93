# 1021: a part that could not be read was never replaced

State: fixed.

**Found by** independent testing of the core on btrfs, which reports a flipped bit as a read error. One of three brokers never mended the part, and on a lone broker the same file could not be submitted again.

**Cause.** A write first asks whether the file that is there is intact, and so does an offer. That question raised the read error.

**Fix.** A file that gives EIO is not intact. So it is asked for, and written afresh. That also holds for a host's cache of inputs and for the parts of a broken `fetch`.

A second cause came with the full report: a read swallows a failure to store what it has fetched, so the damage counted as mended, and `brokers --wait` allowed the wipe of the last sound copy. Mending now reads the file back.

**Weighed.** Setting it aside, like one that fails its hash, would have cost a lone broker sound files whenever a read error passed.

**Test.** `test_a_part_that_cannot_be_read_is_asked_for_and_replaced` in `tests/vault/test_vault_bad_blocks.py`, and `test_a_part_is_not_mended_until_its_sound_copy_is_stored` in `test_vault_damage.py`.

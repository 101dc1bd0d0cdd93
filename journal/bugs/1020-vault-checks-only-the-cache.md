# 1020: a vault checked the page cache, and not its disk

State: fixed.

**Found by** independent testing of the core, with a bit flipped in the image of a loop disk. A lone broker took a submission whose input it "already had". After a reboot that input was rotten.

**Cause.** The check before an offer is answered, the check before a part is linked, and the scrub all read through the cache. The scrub's own reading kept each file there. Hosts had the same mistake [earlier](../damage-on-hosts.md).

**Fix.** Each of them first drops the file from the cache.

**Cost.** Those reads now reach the disk, and a file that was scrubbed is in the cache again only by that reading. On a lone broker, a sound copy that was only in the cache is gone a little sooner.

**Test.** The first three of `tests/vault/test_vault_bad_blocks.py`.

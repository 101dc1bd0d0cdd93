# 1022: one bad block at the end of a pack stopped a job's saves for good

State: fixed.

**Found by** independent testing of the core on btrfs.

**Cause.** To append to half a block, the kernel must read it. So every write of output failed, and no save could be committed.

**Fix.** If an append gives EIO and that block cannot be read either, it is cut off and put back as zeros, which count as damage and are fetched from another broker. The same goes for `links`.
Writing at the next block would not do, since growing a file also reads its last block.

**Cost.** On a lone broker, up to 4 KiB that could not be read are given up for good.

**Test.** The last of `tests/vault/test_vault_bad_blocks.py`.

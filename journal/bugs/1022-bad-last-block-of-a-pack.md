# 1022: one bad block at the end of a pack stopped a job's saves for good

State: fixed.

**Found by** independent testing of the core on btrfs.

**Cause.** To append to half a block, the kernel must read it. So every write of output failed, and no save could be committed.

**Fix.** When an append gives EIO, the blobs are stored as files beside the pack, as large ones are. The pack is left as it is.
Writing at the next block would not do, since growing a file also reads its last block.

**Wrong turn.** The first fix cut the bad block off and put zeros back. Independent testing showed that a read error which passed after 15 s then cost a lone broker confirmed output.

The second worked only on btrfs, as independent testing showed: ext4 and XFS read that block even to truncate a file to its own length, which the failed append then did. It now truncates only a pack that has grown.

**Cost.** A file and two syncs for each later segment of that job. Its `links` may stop growing in the same way.

**Test.** The last of `tests/vault/test_vault_bad_blocks.py`.

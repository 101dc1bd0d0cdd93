# 1063: trimming could drop output that a scrub had just failed to read

State: fixed.

**Found by** reading the code. A test then put a scrub that meets EIO between the two steps of a trim, and a wanted blob was gone for good.

**Cause.** `trim` saw that the pack had every wanted blob, and `keep_only` then kept those that were in sight. A scrub on another thread may rescan the pack between the two.

**Fix.** `keep_only` checks under the pack's lock that all are still in sight, and otherwise does nothing.

**Cost.** None, but for a pack that then stays untrimmed for longer.

**Test.** The last of `tests/vault/test_vault_bad_blocks.py`.

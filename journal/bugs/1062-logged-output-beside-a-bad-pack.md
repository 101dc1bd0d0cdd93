# 1062: output that only the log had was not served beside a bad last block

State: fixed.

**Found by** reading the code. A test then had a pack lose its end and refuse appends. Confirmed output stayed in the log, and reading it gave EIO or "not here".

**Cause.** The fix of 1022 covered new writes, but not the replay of the log or its emptying.

**Fix.** Both store the blobs beside a pack that cannot grow.

**Not a bug.** The truncate in `_cut_after` may meet a bad block too. It cuts only what is unwanted, and its failure only puts the trimming off.

**Cost.** A file and two syncs for each such blob.

**Test.** `test_output_that_only_the_log_has_is_served_beside_such_a_pack`, in `tests/vault/test_vault_bad_blocks.py`. It injects the error, and uses no real bad block.

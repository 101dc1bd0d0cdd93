# 106: small jobs used up the brokers' inodes, and all three stopped for good

State: fixed.

**Found by** independent testing of the vault.

**How it showed.** On disks with 576 inodes, an array of `echo` jobs took them all. No etcd member could start again, so nothing could be removed.

**Cause.** The ledger's reserve and each user's share counted only bytes, and small blobs were exempt from the share.

**Fix.** Both now count inodes (`vault/space.py`). Near the reserve a write is refused only if it needs a new file, so running jobs' lines still go in. A job's first blob is subject to its owner's share, in bytes too, and files count by their blocks. A broker says in its state when its vault is full, or when something else has taken the last inodes.

**Wrong turns.** Asking about the share before every first blob split the batches that saves share, so it is asked only once the disk is half full. Holding a job at its first refusal would hold those submitted just after a `remove`, so it waits for a collection first.

**Cost.** One `statvfs` for each batch of writes. A job that is held this way loses its unsaved work, as with a large segment.

**Tests.** The first two in `tests/vault/test_vault_condition.py`.

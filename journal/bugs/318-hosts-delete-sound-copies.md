# 318: hosts could delete sound copies

State: fixed.

**Found by.** Reading the code. Each part was then shown by a test, the first and last on whole agents.

**Cause.** Any `OSError` while verifying a copy, such as EMFILE, was taken for damage. The core forgot the copy, and the sweep of remains
deleted it. `trim` listed drafts and then dropped them by name, although one might have been saved between the two. Readers opened a copy's
pages for writing, and opening the store tidied it, so a read-only disk served nothing.

**Fix.** A copy that cannot be read is *unverified*: it is not vouched for, so it is repaired elsewhere, and only the ledger's word deletes
it. It is read again after 10 s, and then ever more seldom, and is reported once it passes. A draft is dropped under the lock, if it is
still one. Readers open for reading, and tidying gives way to EROFS.

**Wrong turns.** Simply ignoring the error would go on vouching for a copy on a file system that refuses it for good.

**Cost.** A copy that stays unreadable keeps its space until the host hears that its job is over, which it may never do.

**Test.** Three tests in `tests/host/test_troubled_disks.py`.

**Since then.** The host asks its controller about every job in its store, and drops a copy that the ledger has outlived, readable or not ([4301](4301-read-error-erases-a-copy.md)).

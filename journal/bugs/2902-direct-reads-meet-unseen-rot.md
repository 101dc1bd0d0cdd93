# 2902: a job that read its data with `O_DIRECT` met rot that no check saw

State: fixed, but for bytes that are wrong only once. What is left is a [known issue](../../README.md#known-issues).

**Seen** on a host whose folder was on a loop device. Six bytes of a cached 50 MB file were changed in the image. `dd iflag=direct | sha256sum` printed a wrong hash, and the job succeeded.

**Cause.** Software and data were checked only through the page cache, which was sound.

**A first fix** compared the disk with the cache once the job's `read_bytes` had risen. It took a count that had not risen for proof, but the kernel drops that of a child whose parent ignores SIGCHLD.

**Fix.** The disk is compared unless [a fact](../cached-data.md#the-disk) rules a read out. That now comes before the cache's check: a rotten page that was evicted between the two had passed both.

**A second reader's try** held for a lone 512-byte read between two later snapshots, for failures and for `cp` by reflink. But an end by the time limit was not checked at all, and committed rotten output. Every end now is.
On a quiet host, a reflinked copy that the job never reads is not compared. It is by then the job's own file.

**Tests.** `tests/acceptance/test_damage_in_use.py`, `tests/acceptance/test_direct_reads.py`, whose two uncounted cases failed on the first fix, `tests/host/test_unpacked.py` and `tests/snapshot/test_disk_reads.py`.

## Attempt

A disk or memory may give a job wrong bytes once, and the check right ones. Comparing the disk at every save, whatever the counts say, was built and run. It noticed nothing, since only the job has seen those bytes.
Only the kernel can check the job's own reading. btrfs does, and fs-verity would, but the test machine's kernel is built without it. The expected failure is the last test of `tests/host/test_unpacked.py`.

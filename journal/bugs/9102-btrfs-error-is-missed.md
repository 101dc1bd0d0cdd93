# 9102: a script misses the read error of btrfs, and succeeds

State: fixed, but for the cost below.

**Found by** flipping a bit beneath a running job. `cat f | wc -c` met EIO, and the job succeeded with 0 for 1,000,000. The manual called btrfs safe because it never returns wrong bytes.

**Fix.** btrfs counts such errors in sysfs. The host reads the counts at each look, and before a save or an end counts. If one has risen, the job goes back to its checkpoint. The same job then counted 1,000,000.

**Wrong turn.** The first version watched only the job's directory, which may be in memory while its software and data are on the disk.

**Cost.** The counts name no file, so an error in the owner's files, or one that a mirror repaired, sends the jobs back too. Linux before 5.14 has no such counts, and takes no snapshots either.

**Test.** `tests/runtime/test_disk_errors.py`.

That cost is an expected failure there.

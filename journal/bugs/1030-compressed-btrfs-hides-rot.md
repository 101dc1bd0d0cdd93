# 1030: on compressed btrfs, a checkpoint was called saved on rotten copies

State: fixed.

**Found by** independent testing of the core, with holders mounted as Fedora does by default.

**Cause.** A holder reads back with `O_DIRECT`. For what it has compressed, btrfs accepts that flag and reads the page cache all the same. So does ext4 with `data=journal` or encryption, by its manual; those were not tried.

**Fix.** The file is first dropped from the cache, unless `statx` says that direct reads of it are real. Where the kernel does not say, as before Linux 6.1, it is dropped.

The same testing found that btrfs also reads the cache without compression, if the buffer's pages are untouched. This mends that too.

**Weighed.** Always dropping it would have slowed restores on ext4 and XFS for nothing.

**Cost.** On other file systems and older kernels, a restore reads its copy from the disk.

**Test.** `test_a_read_back_sees_rot_in_pages_that_btrfs_has_compressed` in `tests/acceptance/test_file_systems.py`.

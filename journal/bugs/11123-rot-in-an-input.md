# 11123: an input that rotted before the first save gave a wrong success

State: fixed.

**Found by** independent testing of the fix of [10203](10203-rot-saved-as-sound.md). One bit of an input flipped on the disk, and the job printed the wrong hash. A job that ended before its first save had no watch at all.

**Cause.** The watch learnt content only from a capture or a manifest. A bundle has hashes too, but of whole files, where a capture names blocks.

**Fix.** A directory on a disk that no manifest describes is read once before the job starts, while it is still in the cache (`checkpoint/capture/rot_scans.py`). The first capture and the job's end compare with that.

**Cost.** Medians of three on four busy cores, before the start and at the end: 6 ms and 1 ms for one small file, mostly the wait for a tick; 114 and 107 ms for 20,000 files; 198 and 207 ms for 1 GiB in the cache.

**Test.** `test_so_does_rot_in_an_input_of_a_job_that_is_never_saved` in `tests/acceptance/test_file_systems.py`.

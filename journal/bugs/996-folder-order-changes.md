# 996: a restore changes the order of a folder's listing, and `check` passed a job that counted on it

State: ended in 0.6.0, when [jobs' safe points were deleted](../deleting-safe-points.md). Before that: fixed by snapshots, and open for jobs of files.

**Found by** independent testing of clients. A job walked `glob.glob("case*.txt")` and saved its index. Restored from memory to disk, it succeeded with 46 of 60 cases, 14 of them twice.

**Cause.** Each ext4 hashes names with its own seed, and tmpfs lists them by age. POSIX promises no order, but on one machine it stays the same, so the program works outside the pool. `check`, a local pool and the drills all restored on the file system that the job began on.

**Fix.** `check` makes every other restore of its third run in `/dev/shm`, and its control run too. A job that counts on the order resumes wrongly there. One whose undisturbed output merely follows the order is called not deterministic, which on a pool it is not. Both are told to sort, and the manual says that the order does not survive.

**Wrong turn.** The first version did not tell the sandbox that its directory was in memory. Independent testing found that a mapped state then counted as `memory`, and failed a sound job.

**Under snapshots** a restored job's shim lists each folder in its first order.

**Under files,** the contract says to sort, and the pool does not keep the order. No order of creation can set it on ext4. The host would have to answer every `getdents64` itself through seccomp, for each job and each of its folders, with `seekdir` and concurrent changes right.

**Built and run.** Process 1 answered each `getdents64` under `/work` in the order of a hash of the names, with the hash as the offset. `ls -U` then gave one order on tmpfs and on disk, and 22 cases of `tests/runtime/test_logs.py` passed.
But a call that waits for seccomp can be interrupted, which a listing of a local disk is not. A Python job with a 10 ms timer called `glob` 3,000 times on 30 files, and got a wrong list 3 times with no error. It was then failed as well, since an interrupted call passes for an unseen exit with 85. Without the change it got 3,000 right lists and succeeded. The code was dropped.

**Cost.** `check` needs the job's `disk` free in `/dev/shm` to try this. A job that prints in the order of a listing now gets exit code 4.

**Test.** `test_a_job_that_counts_on_the_order_of_a_folder_is_caught` in `tests/cli/test_check.py`. For snapshots, `test_a_program_sees_no_change_however_it_was_built` in `tests/snapshot/test_identity.py`.

For a job of files it is open, with an expected failure in `tests/acceptance/test_resuming.py`.

## Failed attempt with a preloaded library

Every job of files got a `readdir` that sorts, through `LD_PRELOAD`, which no signal interrupts. The expected failure passed on a real pool, and `ls -U`, `find`, `tar` and Python gave one order on tmpfs and on disk.
A static `busybox` and glibc's own `ftw` still gave two, and a program built with AddressSanitizer refused to start. It was not kept.

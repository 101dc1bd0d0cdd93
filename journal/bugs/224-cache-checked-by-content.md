# 224: cached software was checked by its content alone

State: a limit for a job's own files while they change. What is left is a [known issue](../../README.md#known-issues).

**Found by.** Independent testing of copies. A program lost its execute bits in a host's cache, and the next job silently ran the host's own
of that name.

**Cause.** The check reused `survey`, which asks only whether `fetch` need write a file.

**Fix.** The folder must have exactly the index's paths, each with its mode and the folder's owner. Times are not compared, as a file system
with coarse ones would never pass.

The folder is also checked after each capture and at the job's end, before either counts. A folder that is sound and [unchanged](904-cache-change-forgiven.md) then was
sound for all that the job did. If it is not, the instance is lost, and the job goes back to its checkpoint. Every check compares the files'
change times, which shows anything that went through the file system. It reads the content too, unless the folder is over 128 MiB and was
read within a minute plus ten times what that reading took.

**Wrong turns.** Checking only at the end would miss a checkpoint that was spoilt on an earlier host. Reading everything at each save would
keep an owner's disk busy for ever with 100 GB of data. An ordinary user's agent cannot read a file without read permission, and would have
lost such a job on every host, so there only the times count.

**Cost.** A walk of the folder at each start, save and end, and the readings above. They come after the job has gone on, and delay the save. That was not measured.

**Test.** `tests/host/test_troubled_disks.py` and `tests/acceptance/test_damage_in_use.py`.

**Left open in 0.4.0.** Rot in a large folder between two readings. Rot in a job's own files, and in a VM's output before its checksum is taken: nothing
says what those should hold, short of a file system with checksums.

## In 0.5.0

Every save and every end now waits for a reading that began after it. Of a folder over 128 MiB, that covers only the files that anyone has opened, as inotify tells (`host/opened_files.py`).
If the kernel refuses a watch or drops an event, it covers all of them from then on.

| Of 10,000 cached files of 50 KB, opened | CPU seconds for a check, in three runs on a busy machine |
|---|---|
| None | 0.25 to 0.28 |
| 500 | 0.31 to 0.33 |
| All, which is the cost without inotify | 0.89 to 0.95 |

The check of change times alone, which was all that most saves had, took 0.08 s in one run.

| Also weighed, on paper | Why not |
|---|---|
| fs-verity | It checks each page as it is read, which is ideal. But the owner's file system must have it turned on, and the test machine's kernel lacks it. |
| Access times | A read-only mount does not keep them. |
| Reading only what is in the page cache | A page that the job read may have been evicted since. |

**Cost.** A job that opens 100 GB of data has all of it read for each save. That was not measured. Jobs that ask together share a reading.

**Limits.** A disk that returns wrong bytes once and right ones later is not caught. Nor is rot in a job's own files. Both are the same outside the pool.

**Tests.** `tests/host/test_troubled_disks.py`.

## A job's own files

We changed a byte under a mounted file system. ext4 returned it with no error and the file's times unchanged, and btrfs gave EIO. A program's own second write through a mapping also left the times unchanged.
So a checksum that the host took earlier cannot tell rot from work in a file that has been mapped. The expected failure is in `tests/acceptance/test_file_systems.py`.

## Attempt

Each capture now compares every file with the capture before, if its change time is the same and nothing had it mapped then (`checkpoint/capture/rot.py`). It uses the block names that a capture has anyway, and reads nothing more. Other content sends the job back to its checkpoint.
That covers inputs and finished files, which lie longest on a disk. `test_rot_in_a_file_that_was_saved_before_sends_the_job_back` flips a bit under a real pool.

It cannot cover a file that was written since, as no earlier checksum exists, and the expected failure still fails. It is not made at a job's end, which has no capture, nor at an instance's first save.

**Cost.** 24 bytes for each file, and a read of each process's `maps` in the pause. The time was not measured.

## At the end, and after a restore

The watch now begins at a restore and covers [more kinds of file](10203-rot-saved-as-sound.md). When a job ends, the files whose content is known are read once more before its results are packed (`checkpoint/capture/rot_scans.py`), so the time after the last save is covered too.
That costs one reading of the files that have not changed since then. `test_rot_between_the_last_capture_and_the_end` shows it.

What is left has no known content: a file that has been written, renamed or deleted since the last save, or that is mapped shared. Reading such a file past the cache would only show rot that the job has not met yet, as the cache is right until it drops the page, and after that both are wrong.

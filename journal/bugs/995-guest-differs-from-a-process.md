# 995: a guest lacked two parts of a job's interface, and its data has coarser times

State: fixed.

**Found by** independent testing of clients, which ran one script as a process and in a guest.

**Cause.** Three causes. The guest made no file for `TIDEPOOL_BACKGROUND`, so the manual's shell recipe printed an error. `PYTHONUSERBASE` named a folder without the guest module, so a script with its own `PYTHONPATH` could not import it. And data and software reach a guest as squashfs, whose times are unsigned whole seconds; `gensquashfs` also makes each hard link a file of its own.

**Fix.** The guest makes the file, and links its Python's user site to the module.

Drives are now made by `tar2sqfs`, which keeps hard links. Each also has a list of the times that squashfs cannot hold. The guest sets them in an overlay with `metacopy`, so no content is copied, and new images have that module. An older host ignores the list, and an older drive or image works as before.

**Left open in 0.4.0.** Times are whole seconds in an image that was built before this fix, and when the drives list more than one file for each 128 KB of the guest's memory, which is about 1,700 in a guest of 256 MB. Then no drive is mended, as jobs compare times across them.

**Attempt without that limit.** It was built and run in an emulated guest of 256 MB. 20,000 files took 24 MB of the job's memory, and doubled the 13 s of its start. With 100,000 the guest's init died before the job began, where it had run before.

**Not built.** An overlay on the guest's disk would put an inode for each file into the job's checkpoints and its `disk`. A drive of ext4 or EROFS has nanoseconds, but older hosts cannot mount either. Spreading files over later seconds would give wrong times to a job that compares them with its inputs.

**Cost.** Up to about 1% of a guest's memory, and 0.7 ms of its start for each file under emulation. Making a drive of 20,000 files took 8.7 s for 6.1. Drives have other bytes than before, so a VM job with `data` or `software` is not the same job as one that an older client submitted under its key.

**Tests.** In `tests/vm/test_vm_endings.py`: `test_so_does_one_that_saves_in_the_background_and_has_its_own_python_path`, and `test_data_has_its_exact_times_and_its_hard_links` with the three after it. The last of those is the expected failure.

## In 0.5.0

Drives are ext4 images, which hold times exactly and which every guest can mount (`client/ext4.py`). `mke2fs` copies only whole seconds, so each file is staged with its number as its time, and the inodes are then given their real values. No figures of cost were kept.

**Tests.** `tests/vm/test_vm_drives.py` and `test_vm_endings.py`.

# 224: cached software was checked by its content alone

State: partly fixed.

**Found by.** Independent testing of copies. A program lost its execute bits in a host's cache, and the next job silently ran the host's own
of that name.

**Cause.** The check reused `survey`, which asks only whether `fetch` need write a file.

**Fix.** The folder must have exactly the index's paths, each with its mode and the folder's owner. Times are not compared, as a file system
with coarse ones would never pass.

**Cost.** One more walk of the folder for each job, beside reading all of it.

**Test.** `tests/host/test_troubled_disks.py::test_unpacked_software_is_checked_for_more_than_its_content`.

**Still open.** Rot in software or data while a job uses it, in a job's own files, and in a VM's output before its checksum is taken. None was
attempted. `tests/acceptance/test_damage_in_use.py` shows the first; checking the cache again before a save or an end counts would mend it.

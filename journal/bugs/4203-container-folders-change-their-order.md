# 4203: Folders in a container's /usr change their order at a restore

State: fixed.

**Found by** independent testing of jobs' software, with a disk for each host. A job listed a folder of its image twice, and paired names with the wrong values. Earlier tests had one disk, and so one order.

**Cause.** Process 1 took `/usr`, `/lib` and the like for the host's software by their paths, and did not record their listings. In a container they are the job's own.

**Fix.** Process 1 is told that the job has a container, and then takes no path for the host's.

**Test.** `tests/snapshot/test_unlike_hosts.py` moves the image from disk to tmpfs.

**Cost.** The image's `/usr` is walked before a sandbox's first snapshot and at each restore and rehearsal, and each name adds 112 bytes to the snapshot. The time was not measured. As for other read-only trees, only 500,000 names of one mount are recorded.

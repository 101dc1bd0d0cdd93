# 866: the service's `/dev/shm` ran out of inodes

State: fixed.

**Found by** independent testing of the units under systemd. Two jobs of 220,000 files each were lost again and again, for a "full" disk with 54 GB free.

**Cause.** systemd limits a temporary file system to 400,000 inodes unless the unit says otherwise.

**Fix.** The unit says `nr_inodes=0`. Each job's own limit on files remains.

**Cost.** An installed unit must be written anew.

**Test.** The last of `tests/host/test_memory_folders.py`.

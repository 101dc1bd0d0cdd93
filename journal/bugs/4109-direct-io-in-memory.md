# 4109: A job that uses O_DIRECT was moved into memory, and never resumed

State: fixed.

**Found by** independent testing of desktops, on Debian 12's kernel. Before Linux 6.6, tmpfs refuses `O_DIRECT`.

**Fix.** A host tries it at its start, and if it is refused keeps only VMs in memory. Dropping the flag in a restore was turned down, since the job's next `open` would fail.

**Cost.** On those kernels every other job's files are on the disk, with the wear and the waiting that memory spared.

**Test.** `test_memory_that_refuses_direct_io_keeps_only_a_vms_files`. The fix has not been run on such a kernel.

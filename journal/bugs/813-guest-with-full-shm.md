# 813: a guest that filled `/dev/shm` ran for ever

State: fixed.

**Found by.** Independent testing of virtual machines. It was still running after 20 minutes.

**Cause.** Killing the job freed none of that memory, and process 1 started a shell to do the killing. In three new runs, with 300 and 512 MB,
the kernel panicked in that `fork` instead, and the job failed with 134. The endless run was not seen again.

**Fix.** Process 1 says that it is starved, kills with a system call, and drops `/dev/shm` and System V segments before it starts anything.
The monitor ends a guest that has not recovered within a minute, and its files are then salvaged. A panic for lack of memory is named as that.

**Test.** `tests/vm/test_vm_full_guests.py`. The deadline is in `test_vm_faults.py`.

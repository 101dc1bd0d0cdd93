# 814: a guest was held for files that it had deleted

State: open for a guest that writes faster than the host looks.

**Found by.** Independent testing of virtual machines. A job with 80 MB of files was held at a limit of 200 MB.

**Cause.** The monitor measured the drive's blocks, and ext4 discards a deleted file's only after its journal's next commit.

**Fix.** The guest reports what its file system has in use, and the monitor goes by that. The blocks are still bound by the sandbox's own
limit, which is what the host set aside, so a guest gains nothing by lying. To stay within that, the guest commits after each 16 MB that it writes.

**Wrong turns.** Trimming on request needs a port into the guest, and a guest resumes only with the devices that it booted with. A drive with
no journal discards at once, but could not be salvaged safely. Ten looks a second in two threads took 23% of an emulated core, against 5%
before. With two a second while the drive is quiet, process 1 took 5% in one run, and the old one 9%.

**Cost.** Writing 200 MB took 16 s against 14, in one run on a loaded machine. Under KVM, which was not tried, a job with a small `disk` might
write twice its limit between two commits, and still be held.

**Test.** `tests/vm/test_vm_full_guests.py`.

## Attempt

A guest that writes more between two looks than its drive had free is [taken to have filled it](812-guest-drive-fills.md), even if it deleted as it went. The last test of that file shows it, with the looks stopped, as an expected failure.
Without that rule it passes, but a guest whose write was really refused then succeeded. So the rule stays. It takes over 3 GB in half a second.

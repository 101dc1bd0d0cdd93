# 814: a guest is held for files that it has deleted

State: open.

**Found by.** Independent testing of virtual machines. A job with 80 MB of files was held at a limit of 200 MB.

**Cause.** By reading, the monitor measures the drive's blocks, and the guest discards old ones only after its journal's next commit.

**To try.** Nothing has been tried. Trim and look again before holding.

**Test.** `tests/vm/test_vm_full_guests.py`, which needs a guest image.

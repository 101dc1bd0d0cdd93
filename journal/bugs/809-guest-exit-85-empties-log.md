# 809: in a virtual machine, exit 85 empties a log

State: open.

**Found by.** Independent testing of virtual machines. Behind `| tee log` and `>log`, a job succeeded with three lines of nine.

**Cause.** The guest starts the command again with the image's own `tee`, and does not look at what `>` empties. The fixes of 212 and 213 are the
sandbox's alone.

**To try.** Nothing has been tried. `tee.sh` and `safe_points/logs.py` would have to run in the guest.

**Test.** `tests/vm/test_vm_pipelines.py`, which needs a guest image.

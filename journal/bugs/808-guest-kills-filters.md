# 808: a virtual machine's filters are killed when its command exits

State: open.

**Found by.** Independent testing of virtual machines. `exec > >(sort | xz >sorted.xz)` succeeded with an empty file, with no fault.

**Cause.** `vm/guest_init.py` kills every process as soon as the command has ended. It has nothing like `safe_points/lingering.py`.

**To try.** Nothing has been tried. The guest should run that same code, and not a second rule.

**Test.** `tests/vm/test_vm_pipelines.py`, which needs a guest image.

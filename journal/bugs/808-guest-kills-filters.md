# 808: a virtual machine's filters were killed when its command exited

State: fixed.

**Found by.** Independent testing of virtual machines. `exec > >(sort | xz >sorted.xz)` succeeded with an empty file, with no fault.

**Cause.** The guest's process 1 killed every process as soon as the command had ended.

**Fix.** It runs the sandbox's own `Lingering`, so there is one rule, with the limits of [216](216-leftovers-at-the-end.md). It also waits
until the killed have gone. `vm/guest_files.py` lists the modules that a guest is sent. They may import only each other, which took the
launch out of `Logs`. Each gets postponed annotations, for images with an older Python: they import under 3.9, but no such guest was booted,
as the archive lacked bullseye's kernel.

**Cost.** With [809](809-guest-exit-85-empties-log.md), an emulated guest starts about 4 s later (18 s against 14 on a loaded machine), and has
6 MB less free. A guest that booted before the upgrade keeps its old process 1.

**Test.** `tests/vm/test_vm_pipelines.py`, and `tests/runtime/test_code_shared_with_guests.py` for the imports.

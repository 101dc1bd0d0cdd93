# 906: a VM within its `disk` was held for memory

State: fixed.

**Found by** independent testing of virtual machines. A guest of 256 MB that wrote 200 MB was told that it had passed a limit of 41 MB.

**Cause.** A directory in memory got room for `memory` and `disk`, and was then thought unable to outgrow it. A VM also needs QEMU, and a second copy of its files at its end.

**Fix.** One function says what a job cannot outgrow, for the room and for the verdict.

**Cost.** Fewer VMs get all their room at once. The others start with less, and go back to their checkpoint if they outgrow it.

**Test.** The last of `tests/host/test_residence.py`.

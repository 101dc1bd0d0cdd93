# 10214: `edit --disk` accepted less than a VM used

State: fixed.

**Found by** independent testing of edits. A VM with 150 MB of files was given 100, and was stopped and held.

**Cause.** A host reported peaks of 0 for a guest, since the sizes that it measures are those of the guest's memory and drive as files.

**Fix.** The guest already tells its monitor how much it has. The agent now reads that too, each second and at each capture, and reports the peak.

**Test.** The last of `tests/vm/test_vm_endings.py`.

# 1027: a guest that had run out of memory was saved, and so could be restored for ever

State: fixed.

**Found by** reading the fix of [910](910-guest-that-panics-gives-torn-results.md). The save was shown with the monitor alone, and the endless restores were not run.

**Cause.** A starved guest has 60 s to recover, and then counts as killed. A save in that time cleared the job's record of kills, and each restore began the 60 s afresh. So no kill was ever the second.

**Fix.** A starved guest is offered for no save. It goes back to one from before, and fails if it starves on another host too.

**Cost.** A guest that recovers is saved up to 60 s late.

**Test.** `test_a_starved_guest_is_not_saved` in `tests/vm/test_vm_faults.py`.

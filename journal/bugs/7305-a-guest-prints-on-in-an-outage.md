# 7305: a VM that printed much during an outage was held for disk

State: fixed.

**Found by** independent testing of the core, with a broker away for 90 s.

**Cause.** QEMU writes a guest's output to a file, so only the monitor waited.

**Fix.** The monitor stops a guest that is over 8 MB ahead of it, until it has caught up.

**Cost.** A flood of output pauses its guest with no outage too. That was not measured.

**Test.** `test_a_guest_waits_while_its_output_cannot_leave`.

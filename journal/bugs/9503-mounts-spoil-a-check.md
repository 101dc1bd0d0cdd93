# 9503: another program's mount spoils the check of a Snakemake job's tripwires

State: open. Found by our own tests. It was never released.

**Cause.** The check's own walk to a wire clears its mark if any mount on the machine changes at that instant. The host can tell that this may have happened, but not whether the job had looked too. So the instance is lost, and goes back to its last snapshot. [The journal](../unsent-files.md#mounts-in-place-of-links) has the rates.

**No other check was found.** The kernel drops the mark in any walk that loses that race, in either of its ways of walking. A descriptor would spare the walk, but makes the mount busy, and closing it clears the mark. `statmount` does not show the mark.
Wires of FUSE would end it, [at the price of needing `/dev/fuse`](../unsent-files.md#folders-that-cannot-be-listed) for every workflow.

**Test.** `test_other_programs_mounts_spoil_no_check` is an expected failure, with the race simulated. The test before it shows that a doubt is never taken for a look, nor a look missed.

# 2811: a waiting job is not repaired on the host that it lost

State: fixed.

**Found by** the fault simulation, in seed 94 of `--restricted --snapshots --streams`. Revocations left the job's campus with two hosts. One had the only copy. The other had run it, and came back with another OS.

**Cause.** The record names the lost runner until a new one is claimed, and a runner is never a holder. With no host that could resume the job, that lasted for ever. It matters only in very small pools, which `campuses` makes likelier.

**Fix.** Once that host has said that the instance is gone, and the job waits for a slot, it counts as any other host.

**Test.** `tests/site/test_site_lasting_troubles.py`.

# 9103: copies in a host's memory count as saved

State: fixed, but for the limit below.

**Found by** starting a pool in `/dev/shm`. Its hosts were called safe, because the check asked only whether a refused write would be seen. A lab that boots from the network would have lost its copies each morning.

**Fix.** A host is unsafe if its folder is in memory: on a tmpfs or ramfs, on zram or a RAM disk, or on an overlay, loop device or device mapper above one. `unsafe_hosts` lets it run jobs, but it is never chosen or counted as a holder.
A local pool is excepted from the last, since its ledger is on the same machine.

**Limit.** A guest cannot tell that its virtual disk is in its hypervisor's memory.

**Tests.** `tests/host/test_safeguards.py` and `tests/site/test_site_unsafe_hosts.py`.

**No test.** The limit lies outside the machine: nothing that a guest can read differs, so a test could not set it up.

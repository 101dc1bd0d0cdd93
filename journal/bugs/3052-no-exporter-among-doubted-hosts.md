# 3052: a snapshot was not exported while the hosts that could do so were doubted

State: fixed. Nothing was lost, and the doubts would have lapsed in half an hour.

**Found by** seed 70010756 of the fault simulation, with `--networks --snapshots --streams --upkeep`.

**Cause.** An ended job's snapshot lay on two hosts of 0.4.0, which cannot export it. All the others had lately been slow or had flapped, and so were offered no copy.

**Fix.** Such a host will do for an export, and is not replaced while the copy is on its way.

**Test.** `tests/site/test_site_slow_exporters.py`.

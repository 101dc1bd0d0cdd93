# 3051: a full holder kept a job from being saved

State: fixed. The job ran unsaved for ten minutes, until the run ended.

**Found by** seed 70010625 of the fault simulation, with `--networks --snapshots --streams --workflows`.

**Cause.** A holder had no room for a delta, so a whole copy set out across a thin uplink. After 15 s the full host was eligible again, and looked better, as it was near and had the base. The copy was given up for it, it refused again, and the copy began again.

**Fix.** A copy is not given up for a host that has been full since the job's last save. That host is still tried if there is no other. A longer back-off would only have helped copies that take less than it.

**Test.** In `tests/site/test_site_full_disks.py`.

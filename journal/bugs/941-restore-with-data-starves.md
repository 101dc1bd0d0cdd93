# 941: a displaced job with `data` starved behind new jobs

State: fixed.

**Found by** independent testing of the core. After 201 s the job was still restoring, and 38 new jobs had run on the one host that suited it.

**Cause.** The host counted data, software, unpacked inputs and a VM's memory against its disk, and the controller did not. So it saw a fit and gathered no room.
The host refused, and a job that hosts refuse gives up its claim to slots.

**Fix.** `disk_to_start` in `model/fleet.py` is the one answer. The host refuses by it. The controller places, books, keeps room, chooses standby holders and exchanges jobs by it.
The job now runs again after 14 s.

**Cost.** None measured.

**Test.** `test_a_restore_whose_mounts_take_disk_goes_before_new_jobs` in `tests/site/test_site_room.py`.

# 852: a drain waited for ever for a copy that was known to be gone

State: fixed.

**Found by** `drills.procedures restore-f0639de`, which drains each lab after a restore.

**How it showed.** "north-2 runs 0 jobs and holds 1 checkpoint", for 240 s, of a host that had no copy.

**Cause.** A job that ended since the backup is held because its copies are gone. Its record still names the holders, so that a copy can turn up. A drain counted those names, and nothing could ever move the copy.

**Fix.** A drain leaves such a job out. If a copy turns up, the job is no longer held, and counts again.

**Twin.** A controller of 0.3.0 holds such a job with no reason code, so a copy that turned up did not release it either. `JobRecord.has_no_copy_left` knows its words, and all four places ask that.

**Cost.** None.

**Test.** `test_a_drain_waits_for_no_copy_that_is_known_to_be_gone` in `tests/broker_core/test_core_upkeep.py`.

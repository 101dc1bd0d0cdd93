# 11860: a step of a new leader's clock charged work twice

State: fixed. No release has it.

**Found by** the fault simulation: `python -m drills.chaos --seeds 162001820 --dear-writes --ill-timed --sharing` charged 894 s for 864.

**Cause.** A new leader takes a job's unsaved time as paid, and reckons that by its wall clock. One whose clock was slow took too little. It charges no more than the time that has passed since, but measured that by the wall clock too, which had been put right.

**Fix.** That time is measured by the monotonic clock.

**Test.** `tests/site/test_site_second_faults.py`.

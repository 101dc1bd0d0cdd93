# 901: the wait to hand in an end counted towards the time limit

State: fixed.

**Found by** reading the controller's account of a lost runner, and twice by independent testing of the fixes of 408 and 863. A job that had finished in 20 s failed its limit of 60 s.

**Cause.** The controller booked the time from a runner's start until it was last heard, or moved. A runner that has ended is still heard while it waits for a broker.

**Fix.** The time is capped by the runner's own last report once that says that it has ended.

**Cost.** None.

**Test.** `test_the_wait_to_hand_in_an_end_is_no_running_time` in `tests/site/test_site_evidence.py`.

# 11208: a reclaim kills a job under `checkpoint = "exit"`

State: open. It costs time, and no answer.

**Found by** independent review of 0.6.0's records, in [the design of reclaims](../saving-at-a-reclaim.md).

**Cause.** Its next exit with 85 may be hours of the owner's CPU away, so it goes back to its last. At a reboot it is parked only if it exits within 20 s.

**Test.** An expected failure in `tests/site/test_site_known_limits.py`.

# 11208: a reclaim kills a job under `checkpoint = "exit"`

State: open, after an attempt. It costs time, and no answer.

**Found by** independent review of 0.6.0's records, in [the design of reclaims](../saving-at-a-reclaim.md).

**Cause.** Its next exit with 85 may be hours of the owner's CPU away, so it goes back to its last. At a reboot it is parked only if it exits within 20 s.

**Test.** An expected failure in `tests/site/test_site_known_limits.py`.

## Attempt

[A patch](../../experiments/reclaim-waits-for-an-exit.patch) has a reclaim ask such a job for a last save, and wait 30 s or more for it, as a size limit does. The simulation of the expected failure then stopped at once: "north-d1 runs a job after a reclaim".
An owner is promised that jobs stop when she returns, and only the program can write its state, which takes her CPU. So it was not kept.

To stop the job and let it go on when she leaves would keep its memory for hours, and a stop [changes what calls return](202-pause-changes-a-call.md). A snapshot has neither fault, and is the default.

# 4508: after a restore in mid-upgrade, a job whose snapshot was on holders of 0.4.0 started afresh

State: fixed.

**Found by** independent testing of 0.5.0. Its controller had been lost too.

**Cause.** A save's MAC covers the snapshot's platform, which a holder of 0.4.0 does not note. The save that it gave back failed the check.

**Fix.** The platform also travels in the MAC's own text, which every release keeps.

**Test.** Two in `tests/broker_core/test_core_absent_holders.py`.

**Cost.** A snapshot's record has its platform twice.

**A save that 0.5.0 signed** has no such text. Its MAC is tried with each platform that the hosts offer, which also says which one it was.

# 3092: on a busy link, restores get as little as a tenth

State: fixed.

**Found by** [tracing the power-off of a lab of 300](../causes-of-the-misses.md#a-lab-of-300-loses-power), after which the median job was down for five minutes.

**Cause.** Each band of transfers keeps a tenth of a link, so that none starves. There is a band for each priority and each factor of four in size. Jobs of 0.1 to 8 GB fill ten or more, and then the floors are the whole link, and rank counts for nothing.

**Tried.** A `floor_share` of 0.03, from the moment of the power-off, took the median from 305 s to 130 on one seed. It is also the least step of a rate, so it means more orders. Its effect on saves, and on a real controller, was not measured.
The likely cure is one limit for all floors together while a restore waits.

**Fix.** That cure: while a restore uses or wants a link, all floors together are at most half of it. The power-off of 300 was not measured again.

**Cost.** Meanwhile, with over five bands, each has less than a tenth.

**Failed on the way.** Working the floor out again between two links of one grant passed the budget.

**Test.** `tests/policy/test_policy_bandwidth.py`.

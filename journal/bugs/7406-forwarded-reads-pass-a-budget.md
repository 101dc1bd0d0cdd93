# 7406: reads that a follower passed on could exceed an uplink's budget

State: fixed.

**Found by** independent review of 0.5.0 ([4701](4701-weakened-promises.md)).

**Cause.** The leader booked up to three tenths of the budget for them, and nothing held them to that.

**Fix.** The leader's answers name each far follower's part of those three tenths. The follower paces reads by their answers' sizes, and drops those whose client has gone. Changes never wait.

**Test.** `test_reads_keep_to_the_followers_rate_and_hold_up_no_change`. The bytes on a real link were not measured.

**Cost.** Heavy reading through a far follower is slower. A first burst of large answers can pass the rate, and is then paid off. Changes are not paced, and a client that asks the leader itself is its user's own traffic.

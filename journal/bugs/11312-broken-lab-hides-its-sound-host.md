# 11312: a job took most of an hour to find the sound host of a broken lab

State: fixed. It cost time, and no answer.

**Found by** the fault simulation on 0.6.0: `--seeds 671117 --damage --reboots`.

**Cause.** Each failure in a lab doubled the time for which the job kept away from all of it, up to five minutes. With 19 of 20 hosts broken and no other slot free, a scripted job started after 2,918 s in one of three runs, and not within 3,000 s in the others.

**Fix.** While every failure there was one that its host admitted, the job does not keep away from hosts against which nothing is known. So each is tried once. The same runs take 12 to 16 s.

A command that cannot start may be the job's own fault. That job still waits for a second lab, as the manual says.

**Test.** The last of `tests/site/test_site_health.py`.

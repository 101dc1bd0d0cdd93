# 10122: a full host rebooted, and a job started over in another lab

State: fixed. It cost time, and no answer.

**Found by** independent testing at the limits, with a stuttering controller.

**Cause.** A host tells of its room before its new candidates, so for a moment their slots counted twice. A restore that had been waiting could also take a slot first. A draft with no slot at hand was weighed against its few seconds of work, and given up for good.

**Fix.** A job's slot is booked as soon as its host lists it as parked, and other jobs' bookings do not count against that. A missing slot gives up no origin, and a parked capture is worth a copy of five minutes ([the design](../furthest-work.md)).

**Test.** `tests/site/test_site_furthest_work.py`: a parked job gets its slot back.

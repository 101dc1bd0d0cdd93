# 11911: a stopped job cannot go on where it is while no other host is up

State: open. It costs time, and no work.

**Found by** independent testing of holds. A hold had stopped a job, it was released, and the other two hosts were killed. It waited "for a free slot" beside its own healthy host, and went on from its last capture when they returned.

**Cause.** The host keeps the stopped instance until its epoch is closed, and makes no candidate meanwhile. To keep the last capture, the epoch stays open until another host resumes from that, or two labs have saved it.

**Not built.** Parking that capture on the host's own disk, as after a reclaim. It may be only a delta, whose base is on the hosts that are away.

**Test.** An expected failure in `tests/site/test_site_open_bugs.py`.

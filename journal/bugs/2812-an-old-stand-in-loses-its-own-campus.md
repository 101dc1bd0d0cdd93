# 2812: a controller of 0.4.0 that stands in loses its own campus too

State: fixed. It takes hosts that were upgraded before every controller was, against the manual's order.

**Found** on a real pool, with one campus upgraded and a restricted job running there. Its controller was killed, and the other campus's, of 0.4.0, was given the campus.
That one could not read the job, and dropped its link each time that it was told of it. Neither campus saved anything until the first controller was back. No byte left the campus.

**Fix.** The leader gives such a controller another campus only if no job there has a field that 0.4.0 lacks. Otherwise the campus waits for a controller that can read them, and its jobs keep running.

**Left.** A campus's own controller of 0.4.0 is not spared in this way. It can get such jobs only if its hosts were upgraded first, and a newer controller then stood in for it.

**Test.** `tests/broker_core/test_core_assignments.py`.

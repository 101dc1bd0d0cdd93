# 2812: a controller of 0.4.0 that stands in loses its own campus too

State: fixed. It takes hosts that were upgraded before every controller was, against the manual's order.

**Found** on a real pool, with one campus upgraded and a restricted job running there. Its controller was killed, and the other campus's, of 0.4.0, was given the campus.
That one could not read the job, and dropped its link each time that it was told of it. Neither campus saved anything until the first controller was back. No byte left the campus.

**Fix.** The leader gives such a controller another campus only if no job there has a field that 0.4.0 lacks. Otherwise the campus waits for a controller that can read them, and its jobs keep running.

**A campus's own controller** of 0.4.0 was not spared at first. The same rule now holds for it, so a newer stand-in keeps the campus until those jobs are over.
On a real pool, such a job went on saving for 70 s after that controller's return, and the campus went home once the job was cancelled.
An independent reading showed that with no stand-in, the campus stayed unserved after such a job had gone. It is now announced again.

**Test.** `tests/broker_core/test_core_assignments.py`.

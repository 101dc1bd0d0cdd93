# 2690: a link stays booked while its holder reads a copy back

State: fixed.

**Found by** simulating a campus of the reference pool. Lab links carried a quarter of their budgets, and yet had queues of 45 s.

**Cause.** A grant ended when the target vouched for its copy. A delta of 100 MB crosses in a second, and reading back the other 3 GB takes 15.

**Fix.** Once a grant has covered 1.1 times a delta, its transfer goes last in line. It keeps its rate if nothing else wants that. If it is not done in 1.5 times a usual disk's time, it gets its place back.
We first left it last for good. Then a sender that was slower than its grant waited behind every other holder's reading, and saves took 400 s.
The mean unprotected work on a campus of 750 hosts fell from 192 to 88 s, and under a backlog from 480 to 110.

**Test.** `test_a_link_is_not_kept_for_a_holder_that_is_reading_back`, in `tests/simulator/test_simulated_pacing.py`.

# 11652: a job that passed a limit during a slow capture was not saved

State: fixed. It cost time, and no answer.

**Found by** writing the test of every order of stops.

**Cause.** The 10 s for a last snapshot ran while an earlier capture was still being sealed or uploaded, when no other can be taken.

**Fix.** They count from the end of that capture, whose upload is put off after 2 s.

**Test.** `tests/host/test_stops.py`: a limit waits out a slow capture that was under way.

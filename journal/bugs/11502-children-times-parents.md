# 11502: a change to one parent stalled the leader for seconds

State: fixed.

**Found by** independent testing of load. 600 jobs each listed the same 10,000 in `after`. To cancel one of those took a step of 3.9 s, and the controller gave the leader up.

**Cause.** A step reviewed 1,000 children, however many parents each had.

**Fix** (`review` in `core/jobs/dependencies.py`). A child counts once more for each 100 parents.

**Cost.** Such children are held or let go about ten to a step. A new leader still enters each pair of child and parent as it loads.

**Test.** The second of `tests/broker_core/test_core_many_reruns.py`.

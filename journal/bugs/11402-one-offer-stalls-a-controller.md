# 11402: one offer of slots could stop a controller for 20 s

State: fixed. A controller that is silent for 2 s is given up. It was shown on the controller's core, and not on real processes.

**Found by** a review of the design, which timed an offer of 300 hosts to 2,000 waiting jobs at 3.5 s. Keeping hosts for 2,000 jobs of four cores, on 1,100 hosts with one core free each, took 20 s.

**Cause.** Both went through every host for each job, and neither ended with the turn.

**Fix.** Waiting jobs are filed by shape, hosts are compared once for each shape, and both have a most that they look at. [Cheap placement](../cheap-placement.md) has the figures and the cost.

**Tests.** `tests/site/test_site_long_queues.py`.

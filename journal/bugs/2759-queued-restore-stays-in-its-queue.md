# 2759: a restore keeps its place in the queue for one lab's link

State: open. It costs only time.

**Found by** [the run of 20,000 jobs](../real-full-hosts.md), where restores took up to 246 s after a stampede. One lab had nearly all the free slots.

**Cause.** A restore books its slot, and then waits for its copy. If that must cross an uplink, it is offered each slot that comes free at home. If it waits for a lab's link, it is offered none. The test shows this with two jobs. That it explains the whole 246 s is a guess.

**Not tried.** Looking again every few seconds would find nothing in a full pool, since the queue takes a freed slot at once. Such restores would have to be offered slots as waiting ones are. That is hundreds of jobs for each slot, while the controller is at its busiest, so it needs measuring at scale.

**Test.** An expected failure in `tests/site/test_site_open_bugs.py`.

# 2759: a restore keeps its place in the queue for one lab's link

State: fixed.

**Found by** [the run of 20,000 jobs](../real-full-hosts.md), where restores took up to 246 s after a stampede. One lab had nearly all the free slots.

**Cause.** A restore books its slot, and then waits for its copy. If that must cross an uplink, it is offered each slot that comes free at home. If it waits for a lab's link, it is offered none. The test shows this with two jobs. That it explains the whole 246 s is a guess.

**Fix.** A restore whose copy has not set out is offered freed slots, after those that have none. It takes one in a lab that it would reach in under half the time. At most 20 are looked at each time. The run of 20,000 jobs was not repeated.

**Test.** `tests/site/test_site_second_choices.py`.

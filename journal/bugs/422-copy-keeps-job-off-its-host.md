# 422: a copy keeps a job off its only suitable host

State: open.

**Found by** [the journal](../fault-simulation.md). A held job's copy takes the disk of the one host with a label, and a job that needs that label waits, though
another host could hold the copy.

**Cause.** No copy is ever moved to make room for a job. The broker sees no place for it, so no controller hears of it.

**What was tried.** That part was reproduced in the fault simulation. The VM without its flavour and the two cases of clones were not tried. Nor was a fix.

**Test.** An expected failure in `tests/site/test_site_open_bugs.py`.

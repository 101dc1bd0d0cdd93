# 6401: a job that had shrunk was sent back for want of room

State: fixed.

**Found by** reading the fix of 2758, and then shown in the simulation.

**Cause.** The move to a larger host rested on the last failed snapshot, which may be minutes old.

**Fix.** Hosts count such failures. The job goes back only after one more, once the larger host has a slot for it.

**Test.** `tests/site/test_site_last_chances.py`.

**Cost.** The slot waits for that try. A host of 0.5.0 counts none, and is left as before.

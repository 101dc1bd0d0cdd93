# 417: a checkpoint could not be fetched while its holders were reclaimed

State: fixed.

**Found by** independent testing of the clients. `fetch --checkpoint` and `rerun --resume` failed while the holders' owners were at their desks, though other
hosts were idle.

**Cause.** An export writes the whole checkpoint out, which a reclaimed host refuses, and only holders were asked.

**Fix.** Only lent holders are asked. If there is none, one holder is replaced by a lent host, at the priority of a repair, and that one exports. If no host can
take the copy, the owner is told after 10 s what it waits for. The fault simulation's hosts exported while reclaimed, and now refuse as real ones do.

**Cost.** One more copy crosses the campus.

**Test.** The last test of `tests/site/test_site_waits.py`.

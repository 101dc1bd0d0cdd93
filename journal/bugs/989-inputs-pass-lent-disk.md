# 989: a job's inputs can take a host past the disk that it lends

State: fixed.

**Found by** independent testing of every promise. A host that lends 200 MB used 341 MB, for under a second.

**Cause.** Inputs lie packed and unpacked until the cache is trimmed, and a job that needs the whole offer is not refused for them.

**Fix.** Where both would not fit, each part is deleted as it is unpacked. The same host then used 171 MB. Refusing such a job would have left it no host.

**Cost.** None seen: such a bundle was too large to stay in the cache anyway. One part, of 4 MiB, can still lie there twice.

**Software.** A job whose `disk` was nearly the whole offer had its `software` on top of that. Refusing it would have stopped jobs that run today, since few use all of their `disk`.
So the software now counts within `disk` there, as a restored copy does. A job that comes to need that part moves to a larger host, or is held if there is none. Use is sampled, so it can pass the offer for a moment.
The room for a snapshot's memory had the same fault, and is now never more than is left.

**Tests.** `tests/host/test_inputs_within_disk.py`, and those of software in `tests/host/test_host_core.py` and `tests/site/test_site_room.py`.

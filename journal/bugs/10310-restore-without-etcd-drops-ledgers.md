# 10310: a restore on a machine without etcd called sound ledgers damaged

State: fixed.

**Found by** independent testing of procedures. The restore exited 0 without their jobs.

**Cause.** A member on which etcd stopped three times counted as damaged, whatever stopped it. Reading showed the same for a folder that could not be copied for want of rights or room, and for one of a later release.

**Fix.** A restore looks for etcd before it moves anything. A member counts as damaged only if etcd runs on an empty folder, and does not say that it is older than the data. That holds for a broker's own cold start too.
Any error that says nothing against the files stops the restore. The message for an older etcd was read from 3.4.23's program, and tried only with a stand-in, as no later etcd was at hand.

**Cost.** One more start of etcd for each failed try at a damaged member.

**Tests.** `test_a_restore_stops_for_want_of_a_fit_etcd` and the next, in `tests/server/test_repeated_restores.py`.

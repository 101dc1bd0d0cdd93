# 412: a drain never ended behind a queue, and a job started on a host called empty

State: fixed.

**Found by** independent testing of the controller. Every slot that came free went to a new job, and the drained job never moved. A job whose inputs were still
arriving started on a host after `drain --wait` had returned.

**Cause.** A move saved the job first and looked for a slot afterwards, once a minute. A candidate is in no ledger, so the broker did not count it, and the
controller did not drop it.

**Fix.** Moves wait in the queue behind restores, and book their slot before they save. A restore may take that slot back. The broker holds new jobs for a
moment while moves wait, as for restores, so that a whole campus can be drained. The controller abandons a candidate on a drained host, and the broker refuses
its claim, since the two may cross. The twin was a first copy on its way to such a host, which was then named as a holder. It now goes elsewhere.

**Cost.** One field in `Load`, which older brokers ignore. A booked slot stands idle until the job's next safe point. Under an older controller a refused claim
is repeated until that controller is upgraded or the host undrained.

**Test.** `tests/site/test_site_leaving.py`.

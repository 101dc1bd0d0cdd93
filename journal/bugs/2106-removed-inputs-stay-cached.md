# 2106: a removed job's inputs stayed in hosts' caches

State: fixed.

**Found by** independent testing.

**Cause.** A cache kept each bundle for at least ten minutes, and only hosts with an instance or a copy heard of a removal.

**Fix.** The cache notes which jobs have used each bundle. Every 15 s the host sends an empty report on the latest of them, which the pool already answers with the job's record, or with its removal.
A bundle goes once all its jobs are removed. A host that was out of touch asks on its return, and one that was off empties its cache when it starts.

**Weighed.** Telling every host of every removal is quicker, but takes a message for each host, and absent ones would still have to ask.

**Cost.** That report, for each cached bundle of a job that the host has nothing else of. It was not measured at scale.

**Test.** `tests/acceptance/test_removed_inputs.py`.

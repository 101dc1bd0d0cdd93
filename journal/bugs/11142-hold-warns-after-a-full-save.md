# 11142: `hold` after a reclaim said that the job could not be saved, though it was

State: fixed. It was a false warning.

**Found by** independent testing of the repairs of holds.

**Cause.** Only a capture from after the request met it, and a job that stands still can have none. The end of its instance then failed the request anyway.

**Fix.** A save that has all the running time of an instance which has stopped for good meets any request, and the answer goes before the end.

**Test.** `tests/site/test_site_fresh_saves.py`: a hold of a reclaimed job.

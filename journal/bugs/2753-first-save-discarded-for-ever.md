# 2753: a large first save was captured afresh for ever

State: fixed.

**Found by** seed 41000000 of the fault simulation, with `--networks --streams --crowd`.

**Cause.** An older job's copy of the same size took the link for 11 s in every 13. In the other two, this save got a fifth of the way. Being under half done, it counted as queued, was discarded for a newer capture, and began again.

**Fix.** What a job's discarded transfers have sent is summed. Once that is a whole copy, the next one is kept, and goes to the front as one that is half done.

**Cost.** That save may be committed stale.

**Test.** That seed, in `tests/site/test_site_networks.py`.

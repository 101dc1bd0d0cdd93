# 5100: A rehearsal took much of its job's memory again

State: fixed.

**Found by** independent testing of the core, before any release had it. A host that lent 2 GB used over 3 at each save of a job with 1.5 GB in huge pages, as NumPy has.

**Cause.** A rehearsal has no content, but the agent still had it make huge pages and the pages that hide a mapped file's. Locked mappings were filled too.

**Fix.** It is sent neither step, and each process locks at most 1 MB.

**Tests.** `tests/snapshot/test_rehearsals_unfelt.py`.

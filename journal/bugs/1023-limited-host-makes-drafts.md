# 1023: a host with an owner's limit made drafts

State: fixed.

**Found by** independent testing of the core.

**Cause.** Planned drafts allowed for the limit. The draft that a young job gets while its first save waits for a link did not.

**Fix.** A runner with a limit is given no neighbour.

**Cost.** Such a job has nothing to fall back on until its first save, as the manual says.

**Test.** The last of `tests/site/test_site_limited_hosts.py`.

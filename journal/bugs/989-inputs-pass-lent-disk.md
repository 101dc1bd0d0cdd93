# 989: a job's inputs can take a host past the disk that it lends

State: open. No fix has been tried.

**Found by** independent testing of every promise. A host that lends 200 MB used 341 MB, for under a second.

**Cause.** Inputs lie packed and unpacked until the cache is trimmed, and a job that needs the whole offer is not refused for them.

**To try.** Dropping each part as it is unpacked. Refusing such a job would leave it no host.

**Test.** An expected failure in `tests/host/test_host_core.py`.

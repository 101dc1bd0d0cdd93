# 989: a job's inputs can take a host past the disk that it lends

State: fixed for inputs. Open for software.

**Found by** independent testing of every promise. A host that lends 200 MB used 341 MB, for under a second.

**Cause.** Inputs lie packed and unpacked until the cache is trimmed, and a job that needs the whole offer is not refused for them.

**Fix.** Where both would not fit, each part is deleted as it is unpacked. The same host then used 171 MB. Refusing such a job would have left it no host.

**Cost.** None seen: such a bundle was too large to stay in the cache anyway. One part, of 4 MiB, can still lie there twice.

**Still open.** A job whose `disk` is nearly the whole offer has its `software` on top of that. The host could only refuse it, or hold it before it reaches its `disk`, and either would stop jobs that run today.

**Test.** `tests/host/test_inputs_within_disk.py`. It replaces an expected failure that asked for the refusal. That one, in `tests/host/test_host_core.py`, is now about software.

# 10225: a job's list of unsent files swelled the agent

State: fixed.

**Found by** independent testing of jobs that share a host. A list of 128 MB of tiny entries took the agent to 2.3 GB, and silenced it for 20 s.

**Cause.** The list was decoded first and counted afterwards, in one call that holds Python's lock.

**Fix.** The decoder is given the limit, and refuses a longer list by its header.

**Test.** `test_a_list_is_counted_before_it_is_decoded` in `tests/snapshot/test_unsent_files.py`.

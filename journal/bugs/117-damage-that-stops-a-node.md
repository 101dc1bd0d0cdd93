# 117: three kinds of damage stop or silence a node

State: open.

**Found by.** Reading the code, and the manual.

**Cause.** A node's settings and keys are stored once. A read error under a mapped table is SIGBUS. A host's report of over 8 MiB is refused
whole, each time.

**To try.** Nothing has been tried.

**Test.** `tests/host/test_open_bugs_of_hosts.py` shows the first. The other two have not been reproduced.

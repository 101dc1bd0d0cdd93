# 4201: File locks vanished at a restore

State: partly fixed.

Found by independent testing of snapshots. CRIU discards the locks of a descriptor that it has seen in another process, but POSIX locks are each process's own. They are now kept. Still open: an flock or an OFD lock that a mapping holds is lost. Untried plan: process 1 finds it in /proc/locks, takes it again, and lends that open file for the mappings.

Test: "POSIX locks through an inherited descriptor" in tests/snapshot/test_shared_state.py.

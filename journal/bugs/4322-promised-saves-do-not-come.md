# 4322: neither exit 85 nor much output brings a save

State: fixed.

**Found by** independent testing of jobs' ends and of deltas. A lost host took a job back past an exit with 85 of 40 s before. Under snapshots, 50 MB of output stayed uncommitted.

**Cause.** The core took that exit for an ordinary offer. Piled output was uploaded, but only a save commits it.

**Fix.** Both now bring a capture.

**Cost.** More saves: at most one in 5 s for exits, and for output a twentieth of the job's time. An exit during a save is let pass, since a job must keep running in an outage.

**Tests.** `tests/host/test_host_core.py` and `tests/host/test_snapshot_core.py`.

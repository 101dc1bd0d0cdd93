# 4315: a job that ended in time fails its time limit

State: fixed.

**Found by** independent testing of deltas and of jobs' ends. A job that had exited with 0 failed its limit while the host checked its software, waited for an idle monitor, or waited for the brokers to take output.

**Cause.** The core heard of an end only when the worker had finished all that.

**Fix.** The runtime tells the core at once when the command ends, and again whenever what it left behind works. The job's clock stands at the latest of those. A guest says the same through its monitor, and is believed for half an hour.

**Tests.** `tests/acceptance/test_time_limits.py`, `tests/host/test_host_core.py` and `tests/vm/test_vm_pipelines.py`.

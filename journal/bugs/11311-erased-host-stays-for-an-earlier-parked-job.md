# 11311: an erased host stayed 20 minutes for a parked job that nobody fetched

State: fixed. It cost time, and no answer. It came with [one stop](../one-stop.md).

**Found by** the fault simulation on ffeccf1d: seed 157002071 of `--crowd --reboots --sharing --cut-offs`.

**Cause.** An agent in an erased lab was restarted, which parks its jobs, and its host rebooted before one of them ran again. The host stayed for that capture. The controller ignored whatever is parked on a host that is about to be erased.
So the job went back to its save, or waited for the host if no other could run it.

**Fix.** While that host is in touch, the capture is taken up like any other. If it is not to be kept, the epoch is closed, which lets the host go.

**Tests.** `tests/site/test_site_stalls.py`: an erased host hands over what an earlier run parked, and does not stay if no two labs could hold it.

# 10127: a shutdown did not wait for a parked job that was being sent

State: fixed. It cost time, and no answer.

**Found by** independent testing of stops.

**Cause.** A stopping agent looked only at its instances.

**Fix.** It goes by all that it has of each job. It stays while it sends an unsaved capture, and gives the controller 20 s to ask for one that a lost job may be waiting for. See [one stop](../one-stop.md).

**Cost.** Such a shutdown takes as long as the copy, up to ten minutes.

**Test.** `tests/host/test_stops.py`: a shutdown waits while a parked job is sent.

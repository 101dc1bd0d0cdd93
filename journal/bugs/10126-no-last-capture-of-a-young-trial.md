# 10126: a shutdown took no last capture of a young trial

State: fixed. It cost time, and no answer.

**Found by** independent testing of stops. A host was shut down two seconds after a job had resumed from its disk, and 41 s of work were repeated.

**Cause.** A last capture was skipped under 5 s of unsaved running time. That counted neither the trial's origin, nor time in which only a quiet background worker ran. A VM or an `"exit"` job that had never saved was not asked at all, which was the young VM of 10129 and part of 10123.

**Fix.** The estimate is gone, and every job is asked. See [one stop](../one-stop.md).

**Cost.** A stop takes a second or two where it took none. An `"exit"` job that does not answer holds up a reboot for 20 s, and a shutdown for as long as it has worked since its last capture, from 5 to 20 s.

**Test.** `tests/host/test_stops.py`: a job that has just started and never saved is parked.

# 10124: an erased host parked its jobs on the disk that was about to be wiped

State: fixed. It cost time, and no answer.

**Found by** independent testing of stops, with the controller paused for 4 s.

**Cause.** The host learned that its disk would not last only from a `Stay`, for which it waited one second.

**Fix.** `Welcome` says so, and is sent again when a lab's plan changes. A host with no disk knows by itself. At a reboot its jobs work on until a controller says that they can go, for ten minutes at most, and it stays until another host has them.

In the simulator, a reboot of a pool whose labs were all erased used to start all eight jobs over. They now wait for the idle hosts to return, and repeat nothing.

**Cost.** A field in `Welcome`. An erased host that no controller serves now puts off its reboot for the full 20 minutes if it runs a job. Under a controller of 0.6.0 it is as before.

**Test.** `tests/host/test_stops.py`: an erased host works on and stays however late its controller is.

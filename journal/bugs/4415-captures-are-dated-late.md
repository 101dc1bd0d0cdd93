# 4415: `status` understated the work at risk

State: fixed.

**Found by** independent testing of clients' histories. It was 6, 20 and 23 s wrong in three recorded runs, which were not repeated.

**Cause.** Two were shown in the simulation. A new controller dated a capture by the runner's first report, however long that had been held up. And it took the running time of an instance that had ended for the time since its start.

**Fix.** A later report can move a capture's date back, and a new controller asks for one. An ended instance reports how long ago it stopped.

**Test.** `tests/site/test_site_capture_times.py`.

**Cost.** After a failover, one more report for each job that has a capture waiting.

**Not changed.** Until an instance's first save, the work at risk counts from its grant. A cut that delays the start makes that too much, and never too little.

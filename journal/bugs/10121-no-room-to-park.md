# 10121: a host that lent 8 GB could not park a snapshot of 6 MB

State: fixed. It cost time, and no answer.

**Found by** independent testing of stops. The agent then left all the same.

**Cause.** A job of the default size has 6 GB set aside for its directory and 2 GB for its snapshot. The copy store had only what was left, so the room that was kept for that capture was withheld from it.

**Fix.** From its last capture on, a job keeps only the disk that it uses. The rest, and the snapshot's room, go to that capture and its copy. If even that is too little, the host stays until another has the capture.

**Two wrong turns,** both found by a real reboot of all with a host that could write no note. A copy without its note passed for parked. And a last capture behind an open proposal was never offered, while the controller had set that proposal aside to wait for the host's return. It is now marked `must_be_saved`.

**Cost.** What a job uses is as last measured, so a parking host may pass what it lends by that job's latest growth, for the seconds until its directory goes.

**Test.** `tests/host/test_stops.py`: the room that is kept for a job is there for parking it; a host that could not park a job stays until a peer has it. `tests/site/test_unparked_jobs.py` has that on the whole pool.

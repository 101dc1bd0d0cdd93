# 11403: a reboot dropped the last capture of a job that had reached its time limit

State: fixed. It repeated work, against rule 19. 0.6.0 has it too.

**Found by** independent testing of the core. A job reached its time limit of 20 s while its controller was dead. Its host then rebooted in good order, stopped within 11 ms and wrote nothing. The job ran its whole 20 s again.

**Cause.** Any end whose output was in the vault was taken to make the last capture needless, so the host did not stay for it. And no capture of an instance with an end was parked. Both hold only for a success, whose end is itself captured. Any other end goes with the agent.

**Fix.** A capture that has outlasted its job is treated alike, whatever ended the job, unless that succeeded. If it is whole, it is parked. If it is a delta, the host stays until a peer has it.
A controller waits for a parked capture before it commits a failure, which would close the epoch over it. And a capture that was on the host's disk already now gets its note too, without which the agent's next run did not offer it.

The first run of [11000](11000-retaken-snapshot-keeps-old-output.md)'s case after that still repeated all its work: the reboot put off the capture's upload of output, to make way for a last capture that a killed job cannot give. That is now done only if another can follow.

**Tried and dropped.** Parking a delta whose base is on the host's own disk: runners are seldom holders. Making every capture before a time limit whole would lengthen its pause and its transfer, and it might not fit.

**Cost.** A stopping host stays up to ten minutes for such a delta, as after a reclaim. If nobody can take it by then, it is still lost. The end itself is not kept, so the job runs again from the capture to its end.

**Tests.** `tests/host/test_stops.py`: a capture that has outlasted a failed job is parked, and its host stays for a delta. `tests/site/test_site_reboots.py`: a job at its time limit keeps its last capture through a reboot.

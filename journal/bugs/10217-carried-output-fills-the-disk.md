# 10217: carried output filled a job's `disk` in an outage

State: fixed. A sound job was held.

**Found by** independent testing of trials.

**Cause.** Output that a capture carried no longer counted as waiting, so the job was not held back, but it stayed in its file.

**Fix.** It is freed from the file as uploaded output is. The host has it in the capture.

**Test.** `tests/host/test_last_captures.py`: carried output leaves the job's disk.

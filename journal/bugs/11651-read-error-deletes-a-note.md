# 11651: one read error deleted a parked job's note and output

State: fixed. It cost time, and no answer.

**Found by** reading the code.

**Cause.** A note that could not be read passed for a torn one, and so did one whose copy could not be read. An error in reading the unsent output gave the capture up. The deletion of an earlier note could also overtake the writing of the next.

**Fix.** Reads are tried again, and what cannot be read is kept. A deletion names its checkpoint.

A note that stays unreadable through the agent's start is not used until its next start, by when the job has usually gone on without it.

**Test.** `tests/host/test_last_captures.py`: a read error deletes no note, and the two after it.

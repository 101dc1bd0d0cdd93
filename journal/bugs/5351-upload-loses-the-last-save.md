# 5351: output that is being uploaded loses the last save before a time limit

State: fixed.

**Found by** independent testing of the core. A job failed its limit with no recent checkpoint to resume from.

**Cause.** A capture waited for any upload of output before it froze the job. If the limit came meanwhile, there was nothing left to capture. A capture that the limit interrupted was discarded too.

**Fix.** The capture is taken at once, since an upload under way has only earlier output, and then waits in line. The kill at a limit waits for a capture that is being taken.
A snapshot that is itself still waiting for its output at the limit is taken again, under the same number.

**Left.** If an earlier save is complete and only waits for the brokers, no later one is taken.

**Test.** `tests/acceptance/test_time_limits.py`.

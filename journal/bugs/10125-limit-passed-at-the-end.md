# 10125: a job that passed a limit as it ended was held with nothing saved

State: fixed. It cost time, and no answer.

**Found by** independent testing of stops. A job wrote 80 MB with a `disk` of 50 and exited with 0. After its release it did every step since its last save again.

**Cause.** A limit past the maximum stood even if the job ended meanwhile, and the finished directory was thrown away.

**Fix.** The limit still stands, but the end is its last capture. The job is held once that is saved, and its release only uploads the results.

Letting it succeed was the other option. Whether a job is held would then depend on when a sample fell.

**Test.** `tests/host/test_stops.py`: a success past a limit is saved before the job is held.

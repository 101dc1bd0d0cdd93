# 10128: a parked job's output was uploaded at a fixed 1 MB/s

State: fixed. It cost time, and no answer.

**Found by** independent testing at the limits. With 400 MB of output, a job stood for 300 s on idle links and then started over.

**Cause.** Only an instance could ask for a rate, and a parked job has none. The upload was booked on no link.

**Fix.** It goes through `Uploads` like any other. `Holding.uploading` asks for the rate, and `site/links/results.py` books it as a restore.

**Cost.** A field in `Holding`. Under a controller of 0.6.0 the rate stays 1 MB/s.

**Test.** `tests/host/test_last_captures.py`: a parked job's output goes at the rate that is granted.

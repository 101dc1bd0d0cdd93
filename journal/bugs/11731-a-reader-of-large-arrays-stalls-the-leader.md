# 11731: a job that reads large arrays stalls the leader

**Found by** independent testing under load. On real processes, a reader of 50,000 jobs cost a step of 0.4 s, and its rerun 1.0 s. One job may read many such arrays.

**Cause.** The digest of what it reads was worked out from every packed record in one step, and twice for a rerun.

**Fix.** `jobs/sums.py` reads 4,000 records for each commit, and remembers each sum until the array gains a rerun or loses a job. A rerun's handler waits for the sums first. With four arrays of 50,000, the core's longest step is 0.04 s for either.

**Cost.** An idle leader commits five times a second, so a reader starts up to 2.5 s later for each 50,000 jobs.

**Test.** `tests/broker_core/test_core_sums.py`.

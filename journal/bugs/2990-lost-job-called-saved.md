# 2990: `save` called a job saved whose host had just died

State: fixed.

**Found by** the first run of `promises-requests`, with seed 361507 at 2fc8ee75, in 1 of 215 requests. `save` succeeded, and the job went on from a checkpoint that was 9 s older than the request.

**Cause.** [2900](2900-moving-job-called-saved.md) still let a moving job count as saved if under 20 s of its work was at risk. It knew a move by its candidate, and a restore has one too.

**Fix.** The exception is gone. Only a capture that is later than the request answers it, so `save` exits 1 if it meets a move or a restore.

**Test.** `tests/site/test_site_planned_stops.py`.

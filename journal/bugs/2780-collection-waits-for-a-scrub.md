# 2780: a broker kept blobs that a job never committed, until a scrub had mended that job's pack

State: fixed. It cost only disk, and for a time.

**Found by** `promises-rot`, seed 1806. The same seed later passed, and the first run's disks were not kept. So this is a cause that fits, and not one that was seen in that run.

**Cause.** A pack is not rewritten while a blob that must stay is missing from it. Collection fetched missing output as it walked the chain, but read only the manifest of the results.
So a rotten part of the results held it up until a scrub had come by, and then until the next round.

**Wrong guess.** That the namespace was then taken to be done for good. In 90 random orders of flips, scrubs and collections, one more of each always left exactly the right blobs.

**Fix.** Collection mends what it finds missing.

**Test.** `test_collection_does_not_wait_for_a_scrub_to_mend_a_rotten_result`.

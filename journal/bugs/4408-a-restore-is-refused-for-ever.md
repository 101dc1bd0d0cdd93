# 4408: a job was never restored beside a small copy

State: fixed.

**Found by** independent testing of campuses.

**Cause.** A host does not report that its free disk has shrunk by under 5%. So the controller found that the job fitted, was refused, and asked again for ever.

**Fix.** A host that refuses a job reports its exact room. The job then starts beside the copy, as it does beside a larger one.

**Test.** `test_a_job_is_restored_beside_a_copy_that_takes_a_little_of_its_disk`.

**Cost.** None known.

`test_a_fault_in_the_sum_of_the_disk_that_a_job_needs_is_caught` had relied on this bug to keep its job waiting. It now stops copies from making way.

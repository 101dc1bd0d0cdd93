# 8507: a default argument in a Snakefile was as the job worked it out

State: fixed. Found by independent testing of connectors.

**Seen.** `SCALE` was 7, and a default and a `partial` that were made from it were 1.

**Cause.** Nothing of a function was sent.

**Fix.** The job's function gets each of the submitter's defaults, and likewise a `partial` and a closure. Methods do not.

**Wrong at first.** A closure's flag said that its connection was open. A closure with any part that cannot travel now stays the job's.

**Test.** `test_what_the_snakefile_sets_up_is_as_at_home[bound values]`.

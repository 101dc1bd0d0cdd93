# 11023: a rule whose `threads` were lowered lost home's resources

State: fixed. Found by independent testing of connectors.

**Seen.** A resource that came from a variable had its default in the job.

**Cause.** All resources were left to the job, since some may follow from the threads.

**Fix.** Only those whose functions take `threads` are, and they are worked out again from home's variables.

**Test.** `test_values_beside_code_and_resources_of_lowered_threads_are_homes`.

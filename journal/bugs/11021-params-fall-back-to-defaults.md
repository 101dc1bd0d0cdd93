# 11021: an object in a rule's `params` had the job's own value

State: fixed. Found by independent testing of connectors.

**Seen.** An instance of the Snakefile's class, or a dictionary that also held a function, had the default in the job, which succeeded.

**Cause.** Such a class has no `__module__`, on which our pickler raised, and a parameter that could not be pickled whole was left to the job.

**Fix.** That is mended, and a parameter travels in parts, as a variable does.

**Test.** `test_values_beside_code_and_resources_of_lowered_threads_are_homes`.

# 5605: a seed from the environment fell back to its default

State: fixed. Found by independent testing of connectors.

**Cause.** The fix of 4602 left two kinds of value to the job: those of a params function that takes `threads` or `resources`, and attributes of a helper module.

**Fix.** The submitter's value is used if the job has as many threads. Otherwise the function runs again, after the globals that it names are set. Named attributes of the workflow's modules travel too.

**Left.** Such a function that itself reads an undeclared variable, in a job with fewer threads.

**Test.** That of [5604](5604-snakemake-takes-a-pattern-for-a-path.md).

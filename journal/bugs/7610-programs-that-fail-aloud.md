# 7610: some programs for `ProcessPoolExecutor` fail aloud under `Executor`

State: open. Found by independent testing of connectors.

**Seen.** Of 30 programs that were written from the manual, two named inputs by way of `__file__`, one registered an accessor with pandas in its script, one held pint's registry, and one gave `initializer=`.

**Cause.** A job's folder is `/work`, and it does not run the script. The manual says both. No fix was tried: each needs a new feature.

**Test.** The expected failure `test_a_call_gives_what_it_would_at_home[absolute path]`.

# 7610: some programs for `ProcessPoolExecutor` fail aloud under `Executor`

State: open. Found by independent testing of connectors.

**Seen.** Of 30 programs that were written from the manual, two named inputs by way of `__file__`, one registered an accessor with pandas in its script, one held pint's registry, and one gave `initializer=`.

**Cause.** A job's folder is `/work`, and it does not run the script. The manual says both.

**Attempt, undone.** We gave jobs a link at each input's path at home, by way of the links that software has. The test passed. But the links' parents then existed, so with `data/a` as an input, a search of `data/b` returned nothing where it now raises. That turns a failure into a wrong answer. It also took the place of the user's own `software`. Nothing was tried for the other three programs, which need features.

**Test.** The expected failure `test_a_call_gives_what_it_would_at_home[absolute path]`.

# 10410: variables came in the wrong order

State: fixed. Found by independent testing of environments.

**Seen.** A package's script overwrote the job's `env`. The file's `OMP_NUM_THREADS`, `PYTHONPATH` and `LANG` were dropped. By reading, `env_vars.d` was ignored, and `CONDA_PREFIX` could be unset.

**Cause.** The activation script could not tell the job's own variables from the sandbox's defaults. It kept all of them against the file, and none against the packages.

**Fix.** The host names the job's own in `TIDEPOOL_OWN_VARIABLES`. The script sets the packages', then the file's, and puts the job's back. The pool's end of `PYTHONPATH` and its options for Java stay. The host sets `CONDA_PREFIX` where there is nothing to activate.

**Not chosen.** Naming the variables in the client: the connectors replace a job's `env` after the upload.

**Cost.** A host of 0.6.0 names no variables, and keeps its old order.

**Test.** `test_variables_have_one_order`, and `test_a_job_runs_in_its_activated_environment` on a real pool.

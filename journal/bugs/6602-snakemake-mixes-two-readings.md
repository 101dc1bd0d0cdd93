# 6602: a job mixed its submitter's values with its own

State: fixed. Found by independent testing of connectors.

**Seen.** Samples were mislabelled when a list held a class of the Snakefile's. A function of a helper module, and `{resources.x}`, took the job's defaults.

**Cause.** Such a class cannot be pickled by name, so the variable stayed the job's, beside the submitter's `input`. Names were followed only through the Snakefile's own functions, and resources were not sent.

**Fix.** Those classes go by their names in the Snakefile. Names are followed through the workflow's modules, classes and wrappers. Resources are sent, and sets keep their order (6606).

**Cost.** A larger plan for each job.

**Test.** `tests/cli/test_snakemake.py::test_a_workflows_own_classes_sets_modules_and_logs_are_as_at_home`.

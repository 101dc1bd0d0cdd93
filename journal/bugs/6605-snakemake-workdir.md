# 6605: jobs failed after `configfile:` and `workdir:`, or with no input in their folder

State: fixed. Found by independent testing of connectors.

**Cause.** A job started where `workdir` had led, so what the Snakefile reads before that was not found. The folder existed only if something was sent into it.

**Fix.** It makes both folders, starts in the first, and follows `workdir` to the second. It costs nothing.

**Test.** `tests/cli/test_snakemake.py::test_files_are_read_where_snakemake_starts_and_written_where_workdir_leads`.

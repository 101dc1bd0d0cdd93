# 6613: a wildcard with a comma or `$`, a `shell.prefix` and a tool under `workflow.basedir` failed their jobs

State: fixed. Found by independent testing of connectors.

**Causes.** Snakemake splits a job's wildcards at commas, and quotes them for a shell with `repr`. The prefix was not read for names. An absolute path counted as the project's only below the working folder.

**Fix.** Jobs are named in quoted JSON, the prefix is read, and the starting folder and the Snakefile's count too. It costs nothing.

**Test.** `tests/cli/test_snakemake.py::test_wildcards_stay_text_and_a_prefix_and_a_tool_beside_the_snakefile_are_sent`.

# 9500: a tool in a Snakemake job goes on without a file outside the project

State: open. Found by independent testing of connectors. 0.5.1 does the same.

**Cause.** Only the project's files, and paths that a rule names, have [placeholders](../unsent-files.md). A path that comes from a sample sheet, or a search upwards as `git` makes, finds nothing, and that leaves no event. Most tools then fail. One that passes over a missing file succeeds with another answer. So does one that reads through a link back to a folder above it, which is not followed.

**Not tried.** Seeing every failed `open` needs seccomp, and each would then wait for Python. It would also need a rule for the many names that programs look for and that home lacks too.

**Test.** The expected failure is `test_nor_without_a_file_outside_the_project`.

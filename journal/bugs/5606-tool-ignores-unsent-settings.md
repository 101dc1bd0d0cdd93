# 5606: a tool in a Snakemake job ran without its undeclared settings

State: open. Found by independent testing of connectors.

**Cause.** A file that is not sent is an unreadable placeholder, and `configparser` skips what it cannot read.

**Weighed, and not built.** A refused `open` gives no inotify event and no access time. A readable placeholder could be watched, but the host's captures open the same files. Sending every small file would send credentials that lie in the project.

**Test.** The expected failure `tests/cli/test_snakemake.py::test_a_tool_does_not_go_on_without_settings_that_were_not_sent`.

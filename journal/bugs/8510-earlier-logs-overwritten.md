# 8510: a Snakemake job replaced earlier files in its folder of logs

State: partly fixed. Found by independent testing of connectors.

**Seen.** A tool that picks the next free `version_N` wrote over `version_0`, and `>>history.csv` lost its earlier lines.

**Cause.** The job found the folder empty.

**Fix.** It has placeholders there, and what it adds to one is appended at home (8500).

**Cost.** A tool that reads its earlier logs now fails, where it found none.

**Left.** By reading: jobs that run at once can pick the same new name.

**Test.** `test_a_workflows_own_classes_sets_modules_and_logs_are_as_at_home`.

# 9501: a Snakemake job's inputs lose their links

State: open. Found by independent testing of connectors. 0.5.1 does the same.

**Cause.** An input is sent under the name that the rule gives it, with links followed. So with `data -> ../run7`, `realpath data/a` ends in `data/a` in the job and in `run7/a` at home. Both lead to the same file at home, but a label that is made from the path differs.

**Not tried.** Sending the link and its target would raise the job's directory to hold both. A link is today's way to reach a file that shares no folder with the project, so that needs a mount for each top folder first.

**Test.** The expected failure is `test_a_linked_input_has_its_targets_path`.

# 9501: a Snakemake job's inputs lose their links

State: fixed. Found by independent testing of connectors. 0.5.1 has it.

**Cause.** An input was sent under the name that the rule gives it, with links followed. So with `data -> ../run7`, `realpath data/a` ended in `data/a` in the job and in `run7/a` at home.

**Fix.** The job's directory [stands for `/`](../unsent-files.md#links), so it has the link, and the target at its own path. A declared file whose real path no job can have is refused.

**Test.** `test_links_and_their_targets_are_as_at_home`.

# 4601: Snakemake destroyed the user's own files

State: fixed. Found by independent testing of connectors.

**Seen.** An `update()` output was erased, an old input was put over an edit, and a linked folder was replaced.

**Cause.** Results were fetched over the project with `overwrite=True`.

**Fix.** They are fetched aside, and only declared outputs are replaced, through the user's links (`outputs.py`). An `update()` output travels with the job, and is kept if it was edited meanwhile.

**Cost.** Outputs need room twice while they are moved in.

**Tests.** `tests/cli/test_snakemake.py::test_only_a_jobs_own_work_is_replaced_and_links_are_followed`, and `test_edits_made_while_jobs_run_are_kept`.

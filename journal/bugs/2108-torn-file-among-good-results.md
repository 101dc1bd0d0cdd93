# 2108: `fetch ARRAY` put a crashed job's half-written file beside the good results

State: fixed.

**Cause.** A job that exits with an error keeps its files, which help to find the error. The fetch took every job that had files, and exited 0.

**Fix.** It takes only jobs that succeeded, names the failed ones and exits 1. `--partial` adds their files, with a warning, as does fetching one failed job by name.
`Client.read` and jobs that read others' results take only successes.

**Cost.** A script that collects failed jobs' files must add `--partial`.

**Test.** `test_a_sweep_is_summed_up_fetched_and_has_its_failures_run_again` in `tests/cli/test_researcher.py`.

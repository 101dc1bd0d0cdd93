# 4309: `check` passes jobs that go wrong, and ignores `success_codes`

State: fixed.

**Found by** independent testing of jobs' ends.

| How it showed | Cause | Fix |
|---|---|---|
| A job that exits with 0 once it is saved passed. | That end was thrown away as work to be lost. | It is compared with the job's real end. |
| Exit 10 was a failure and 0 a success, whatever `success_codes` said. | Only the agent applied them. | The check does too. |
| A long job of files passed, though its later stage resumed wrongly ([605](605-check-passes-wrong-jobs.md)). | The check never got there. | It exits with 4, for "cannot tell". |

**Cost.** A script that submits a long job of files only after exit code 0 must check a smaller case.

**Tests.** `tests/cli/test_check.py`.

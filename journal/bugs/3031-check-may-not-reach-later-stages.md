# 3031: `check` may not reach a short job's later stages if saves are slow

State: open. No pool is affected.

**Found by** the tests of `check` under added delays, in two of five runs. A job of `files` that cannot start again from its last third "resumes properly".

**Cause,** from reading. Each instance is lost after a tenth of the plain run's time, and at least one line. That time includes its start and its save. If those take all of it, each instance makes one step, and 30 restores end before the job's later stages. The verdict does not say so.

**A fix** would count only the job's own running time in `_save_progress`, or say that the later stages were not tried when `MOST_RESTORES` is reached.

# 3031: `check` may not reach a short job's later stages if saves are slow

State: fixed. No pool is affected.

**Found by** the tests of `check` under added delays, in two of five runs. A job of `files` that cannot start again from its last third "resumes properly".

**Cause,** from reading. Each instance is lost after a tenth of the plain run's time, and at least one line. That time includes its start and its save. If those take all of it, each instance makes one step, and 30 restores end before the job's later stages. The verdict did not say so.

**Fix.** It now does, as when time runs out. Counting only the job's own running time would also reach those stages, and was not tried.

**Test.** `tests/cli/test_check_verdicts.py`.

**Again.** On cores with three times their load, CI met it once more: the note was there, but the job passed. After ten restores each instance now works for a whole tenth after its first save, and a check that still reaches 30 cannot tell (`tests/cli/test_check_verdicts.py`).

# 5301: background work could die unnoticed, or take the agent along

State: fixed.

**Found by.** Reading the code.

**How it showed.** It was not seen on a pool. Injected errors show it.

**Cause.** Nothing watched the threads that carry a job's output, answer its calls or sample the disk, nor the tasks that lower its
priority and keep spare keys. An error in measuring one job or sharing its inputs ended the agent.

**Fix.** The job ends, as no fault of its own, if work that it needs dies. Sampling and keeping spares go on after an error. The last two
are contained like a job's other work.

**Cost.** None.

**Test.** `tests/runtime/test_background_work.py`.

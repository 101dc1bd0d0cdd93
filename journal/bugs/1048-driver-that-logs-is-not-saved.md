# 1048: a stage is not saved while its driver, which has offered and then written, waits with a timeout

State: fixed by snapshots, when [the guesses were deleted](../deleting-the-guesses.md). Its case is in `tests/snapshot/test_ordinary_scripts.py`. The rest of this entry is from before that.

**Found by** independent testing of the fix of [833](833-waits-with-a-timeout-stop-saves.md). `safe_point(); logging.warning(...); subprocess.run(stage, timeout=86400)` was saved once in 20 s.

**Cause.** A parent that has offered, has written since and sleeps is taken for a worker in mid-step.

**Weighed.** Excusing what it wrote before its child's first offer would also excuse a parent that forks a worker, begins a step of its own and waits there for a timer or a device. That one follows the manual, and would end wrong.
Python's wait with a timeout is a loop of sleeps, so its call shows no difference.

**Test.** An expected failure at the end of `tests/runtime/test_workers.py`.

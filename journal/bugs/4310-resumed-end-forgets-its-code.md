# 4310: `rerun --resume` of a finished job reports exit code 0

State: fixed.

**Found by** independent testing of jobs' ends. A job with `success_codes` exited with 20, and was held during its upload. Its rerun showed 0.

**Cause.** The new job was told only that the command had succeeded.

**Fix.** `Origin` has an optional field for the code. A copy that 0.5.0 made lacks it, and still gives 0.

**Test.** `tests/host/test_resumed_end.py`.

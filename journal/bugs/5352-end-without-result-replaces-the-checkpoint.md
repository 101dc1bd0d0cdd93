# 5352: an end without its result replaces the last checkpoint

State: fixed.

**Found by** independent testing of the core. A job exited with 0 without a declared result while the broker was away. It failed, but `rerun --resume` then ran nothing.

**Cause.** A slow end is saved if it is a success, and only the upload found out that it was none.

**Fix.** Results are looked for before the core hears of the end. That costs one more walk of the folder.

**Test.** The last of `tests/acceptance/test_resuming.py`.

# 971: a pool's workers repeated their parent's lines

State: fixed.

**Found by** independent testing of the fix of [840](840-pool-workers-prints-lost.md), which caused it. Importing `tidepool.guest` was enough.

**Cause.** A new worker switches to writing by lines, which flushes. `multiprocessing` flushes only `sys.stdout` before it forks, so behind a redirection the real stream still held the parent's lines.

**Fix.** The parent flushes the real stream before such a fork.

**Cost.** None.

**Test.** `tests/runtime/test_guest_side_effects.py`.

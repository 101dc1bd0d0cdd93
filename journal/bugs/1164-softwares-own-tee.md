# 1164: software with its own `tee` broke `prog | tee log`

State: fixed when [the guesses were deleted](../deleting-the-guesses.md). Its case is in `tests/snapshot/test_ordinary_scripts.py`. The rest of this entry is from before that.

**Found by** independent testing of the clients. Jobs that exit with 85 failed, and others were never saved. `status` said why.

**Cause.** `/software/bin` came before the pool's `tee`, which continues a log after a restore.

**Fix.** The pool's comes first, and runs the software's as the real one.

**Still open.** A `PATH` in `env`, or a script's own, can hide it. Changing what a job has set was not built, and would not reach a script's `PATH` anyway.

**Cost.** The folder that holds only `tee` is now first on the `PATH`.

**Test.** The last of `tests/files/test_environments.py`, whose second case is the expected failure.

# 982: a thread that polled for another process's answer passed for idle in a background save

State: fixed.

**Found by** independent testing of the fix of [831](831-thread-waits-for-a-process.md).

**Cause.** Only `recv` counted as a wait for an answer.

**Fix.** So do `poll` and `recv_bytes`.

**Cost.** A job with a thread that only listens in `poll` needs `despite_threads=True`, as one in `recv` does.

**Test.** `tests/runtime/test_background_saves.py`.

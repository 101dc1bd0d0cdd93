# 4613: an open `Executor` hung forked children

State: fixed. Found by independent testing of batches.

**Cause.** The child inherited the hook that waits for calls at exit, but not the thread that ends them.

**Fix.** The hook acts only in the process that made the executor. It costs nothing. The test is that of [4603](4603-executor-copies-globals.md).

# 4615: ordinary code did not travel with a call

State: fixed. Found by independent testing of batches.

**Cause.** An import inside a function names no object that a pickler could follow.

**Fix.** `client/executor/own_modules.py` reads the imports from the code, and sends those modules' source. See [4603](4603-executor-copies-globals.md) for the cost and the test.

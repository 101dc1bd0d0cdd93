# 11105: `map` over `enumerate` or `zip` packed its function for each call

State: fixed. Found by an independent check of the fix of 10420.

**Seen.** 200 calls with large variables took 33.6 s to submit, where 0.6.0 took 0.11.

**Cause.** Only a short list of types was known to run none of the user's code.

**Fix.** `iterables.py` looks through what an iterator wraps, and accepts searches of files and generator expressions that can run none of the user's code.

**Cost.** Any other generator still costs a packing for each call, since it may change what the calls see.

**Test.** `tests/client/test_iterables.py`.

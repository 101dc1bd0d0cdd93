# 5609: `Executor` split an object that the script had imported by name

State: fixed. Found by independent testing of the fix of 4603.

**Seen.** With `from model import rng`, seeds were ignored again. An object that held a lock was as on import.

**Cause.** Modules' states, the function and its arguments were separate pickles, each with its own copy. What could not be pickled was left to the job's import.

**Fix.** Later pickles name objects of the states by their place. A lock travels as a new lock.

**Cost.** A function or argument that reaches a module is pickled twice, and each object costs a call of Python.

**Test.** `tests/cli/test_executor.py::test_what_modules_share_at_home_they_share_in_the_job`.

# 4603: `Executor` returned wrong values

State: fixed. Found by independent testing of batches.

**Seen.** Seeds were ignored, what a module set on import was lost, and so was a `Pool`'s initializer.

**Cause.** Each function of the user's modules was pickled by value, with its own copy of the globals that it names.

**Fix.** Her modules travel as source, are imported once, and are then given the state that they have at the call (`client/executor/parcels.py`, `arrival.py`). Only the script goes piece by piece, into one dictionary.

**Failed attempt.** The first version sent every module of any package that a call reached. It passed all scripts, but in the full suite each call carried the state of all loaded tests, 83 MB. A folder without `__init__.py` now sends only what is imported.

**Cost.** A call carries its packages' source and state, and not only the globals that it names.

**Test.** `tests/cli/test_executor.py::test_a_call_has_the_users_modules_once_and_as_they_are_at_home`.

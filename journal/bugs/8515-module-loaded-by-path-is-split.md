# 8515: a module that was loaded by its path had two sets of variables in a call

State: fixed. Found by independent testing of connectors.

**Seen.** `model.BETA = beta` changed nothing in `model.rate`.

**Cause.** Such a module is not in `sys.modules`, so cloudpickle gave its functions a copy of its variables.

**Fix.** The functions that travel within such a module share its dictionary.

**Test.** `test_a_call_gives_what_it_would_at_home[module loaded by path]`.

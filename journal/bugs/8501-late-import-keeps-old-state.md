# 8501: a module that a call imported kept that call's objects for its batch

State: fixed. Found by independent testing of connectors.

**Seen.** Calls that seeded `state.rng` and then used `sim`, imported within the function, ignored their seeds.

**Cause.** Each call replaces the state of the modules that the caller has imported, and `sim` had taken the first call's.

**Kept.** `from folder import module` in the script's function now sends that module too.

**Tried, and undone.** We imported such modules again for each call. Independent testing found that one which seeds a generator then gave 60 trials the same draw.
We then bound what it had taken with `from ... import` to each call's object. That split it from objects that it had built on the old one: 20 of 30 trials gave another trial's answer. Both programs had been right before.

**Left by that.** It keeps the first call's objects. In later calls, other modules lack what its import added to them.

**Tests.** The `[late import ...]` cases of `test_a_call_gives_what_it_would_at_home`, and the case `[kept by a late import]`.

**Ended by [comparing](../executor-compares.md).** Each call runs in its own fork, so it imports the module afresh. Calls that would repeat the numbers of a generator which that import seeds fail.

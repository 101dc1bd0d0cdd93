# 8501: a module that a call imported kept that call's objects for its batch

State: partly fixed. Found by independent testing of connectors.

**Seen.** Calls that seeded `state.rng` and then used `sim`, imported within the function, ignored their seeds.

**Cause.** Each call replaces the state of the modules that the caller has imported, and `sim` had taken the first call's.

**Fix.** What such a module takes with `from ... import`, and its import leaves unchanged, is bound to each call's object. `from folder import module` in the script's function now sends that module too.

**Tried, and undone.** We imported such modules again for each call. Independent testing found that one which seeds a generator then gave 60 trials the same draw.

**Left.** It keeps the first call's object if its import changed that, or stored it elsewhere than in a variable. In later calls, other modules lack what its import added to them.

**Tests.** The `[late import]` cases of `test_a_call_gives_what_it_would_at_home`, and the expected failure `[kept by a late import]`.

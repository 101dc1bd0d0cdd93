# 10420: arguments that belonged to a module arrived in an old state

State: fixed. Found by independent testing of connectors.

**Seen.** `map` gave 0.1, 0.1, 0.1 for 0.1, 0.2, 0.3, and `submit(f, config.PARAMS)` raised `KeyError(-1)`. A variable that a generator changed during a `map` was stale too.

**Cause.** An argument that a module's variable reached was sent as its address in a state that had been packed earlier. A `map` packed that state once.

**Fix.** Arguments are copied, by a pickler that knows nothing of the function's. The script's functions, variables and classes that they name, and bare sentinels, go with the function, so they keep their identity. A `map` over anything but a built-in container packs the state for each call, and equal parcels are kept once.

**Cost.** A container among the arguments is no longer the very one that a module holds, as with `ProcessPoolExecutor`. Copying other objects too was a mistake ([11101](11101-constants-as-arguments.md)). A `map` over a generator costs as much as a loop of `submit`s. If the generator changes the state each time, each waiting call holds its own copy of it.

**Test.** `test_a_call_gives_what_it_would_at_home`, from `[module's variable as an argument]` to `[code and sentinels among arguments]`.

# 8501: a module that a call imported kept that call's objects for its batch

State: fixed. Found by independent testing of connectors.

**Seen.** Calls that seeded `state.rng` and then used `sim`, imported within the function, ignored their seeds.

**Cause.** Each call replaces the state of the modules that the caller has imported, and `sim` had taken the first call's.

**Fix.** Such modules are imported again if they hold, within four references, an object of the last call's state. Their log handlers are removed first. `from folder import module` in the script's function now sends that module too.

**Wrong at first.** A module that makes a folder failed at its second import. That now fails the batch, which is split.

**Cost.** Such an import runs for each call: 30 calls with one of 0.3 s took 16 s, and not 9. With one that works only once they took 45 s, and not 5. Both were on a busy machine.

**Test.** `test_a_call_gives_what_it_would_at_home[late import]`.

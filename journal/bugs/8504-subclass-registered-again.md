# 8504: a script's subclass was registered again, without its attributes

State: fixed. Found by independent testing of connectors.

**Seen.** It took the default's place in a registry that `__init_subclass__` fills.

**Cause.** cloudpickle makes a bare class before it looks for the one that it knows. It did so at home too, for a result.

**First fix.** `arrival.class_once` looks first, in both places.

**Left by that.** By reading: the hook still runs once in a job, so a registry that keeps only names can gain one.

**Test.** `test_a_call_gives_what_it_would_at_home[registered subclass]`.

**Ended by [comparing](../executor-compares.md).** The script's classes are made before the variables are compared, so a registry gets the caller's value afterwards.

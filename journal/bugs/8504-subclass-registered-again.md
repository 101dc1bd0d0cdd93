# 8504: a script's subclass was registered again, without its attributes

State: partly fixed. Found by independent testing of connectors.

**Seen.** It took the default's place in a registry that `__init_subclass__` fills.

**Cause.** cloudpickle makes a bare class before it looks for the one that it knows. It did so at home too, for a result.

**Fix.** `arrival.class_once` looks first, in both places.

**Left.** By reading: the hook still runs once in a job, so a registry that keeps only names can gain one.

**Test.** `test_a_call_gives_what_it_would_at_home[registered subclass]`.

# 8516: a call could not return an instance of a script's class with slots

State: fixed. Found by independent testing of connectors.

**Cause.** cloudpickle makes the job's class without real slots, so the instance came back with a dictionary.

**Fix.** The class is made with them, unless it has a metaclass of its own, or a slot for `__dict__` or `__weakref__`.

**Test.** `test_a_call_gives_what_it_would_at_home[returned slots]`.

# 11029: a call lacked the script's functions that it looked up by name

State: fixed. Found by independent testing of connectors.

**Seen.** `getattr(sys.modules[__name__], ...)` took its default. A module's `__version__` kept the job's own value.

**Cause.** Only `globals`, `eval` and `exec` were known to reach any variable, and every name between double underscores was taken for Python's.

**Fix.** Code that can get at the script's module brings all its variables. Such names are compared ([10422](10422-state-lost-in-silence.md)), in a class too if they hold a text or a number.

**Test.** `test_a_call_gives_what_it_would_at_home[script's function by its name]` and the two of underscores.

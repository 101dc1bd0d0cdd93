# 8502: the caches of a module's methods arrived empty

State: fixed. Found by independent testing of connectors.

**Seen.** A singleton behind `classmethod` and `functools.cache` had its defaults.

**Cause.** A class's state left out every descriptor but functions and properties.

**Fix.** A cache with entries is part of it.

**Cost.** The instances that it holds travel too.

**Test.** `test_a_call_gives_what_it_would_at_home[cached method]`.

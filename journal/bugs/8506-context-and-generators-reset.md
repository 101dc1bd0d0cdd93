# 8506: a module's `ContextVar`, `threading.local` and generator were as on import

State: fixed. Found by independent testing of connectors.

**Seen.** A scale of 1000 was 1, and ids started again from 0.

**Cause.** None can be pickled, and 7603's fix did not look into them.

**First fix.** The first two get the caller's values. A generator that only the caller has begun fails the call that uses it.

**Wrong at first.** That failed a coroutine that its module primes. One that the import begins now stays the job's own.

**Test.** `test_a_call_gives_what_it_would_at_home[other holders of logs]` and `[generator]`.

**Ended by [comparing](../executor-compares.md).** A generator's position is compared, and one that differs fails the calls that use it.

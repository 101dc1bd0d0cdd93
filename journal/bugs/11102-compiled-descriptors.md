# 11102: a module with a ctypes structure failed every call

State: fixed. Found by an independent check of the fix of 10422.

**Seen.** "Point.x is not as a fresh import leaves it". So did a method under a `wrapt` decorator.

**Cause.** The fix of [10422](10422-state-lost-in-silence.md) compared every descriptor, and a compiled one is equal to nothing.

**Fix.** Compiled descriptors are passed over again, and a class with a compiled metaclass is set through that.

**Cost.** State inside a compiled descriptor is not compared.

**Test.** `test_a_call_gives_what_it_would_at_home[compiled descriptors]`.

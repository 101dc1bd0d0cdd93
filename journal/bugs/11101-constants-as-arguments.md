# 11101: a module's constant object, given as an argument, no longer equalled itself

State: fixed. Found by an independent check of the fix of 10420.

**Seen.** `method == EXACT` was false in the call, and a dictionary lacked it as a key. The call succeeded.

**Cause.** The fix of [10420](10420-arguments-in-an-old-state.md) copied all arguments but bare sentinels.

**Fix.** An instance of the user's own class, or any object that equals only itself, goes with the function if the function or a module holds it too. That now holds for the script's constants as well. A `map` over a list gathers them in one pass.

**Cost.** Such a `submit` packs its function twice.

**Test.** `test_a_call_gives_what_it_would_at_home[constants as arguments]`.

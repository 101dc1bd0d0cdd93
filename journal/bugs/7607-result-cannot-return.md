# 7607: an instance of the script's class could not come back

State: fixed. Found by independent testing of connectors.

**Cause.** Its class was pickled whole, with a `cached_property`'s lock or a connection that a method had opened.

**Fix.** If that fails, the caller's classes go bare, as she keeps her own methods anyway.

**Test.** `test_a_call_gives_what_it_would_at_home`.

# 11551: `map` missed a link that its generator pointed elsewhere

State: fixed.

**Found by** independent testing of the connectors. 0.6.0 has it too.

**Seen.** A generator pointed the input `current` at another folder for each call. Every call read the first.

**Cause.** Between the calls of a `map`, inputs are looked at again only after an event, and the watch followed the link.

**Fix.** Each link and folder on the way to an input is watched too, for being moved or unlinked.

**Test.** `test_a_call_gives_what_it_would_at_home[link that a generator points anew]`.

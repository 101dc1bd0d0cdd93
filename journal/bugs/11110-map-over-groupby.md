# 11110: `map` over `groupby` gave its calls empty groups

State: fixed. Found by an independent check of the fix of 11105.

**Seen.** The sums were all 0. A property that a generator expression read could change a variable unseen, too.

**Cause.** Any iterator of a library over a list was drained before its items were packed.

**Fix.** Only listed iterators are, and an expression that reads an attribute counts as the user's code.

**Test.** `test_a_call_gives_what_it_would_at_home[groups]` and `tests/client/test_iterables.py`.

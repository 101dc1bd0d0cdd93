# 1008: repeating its join turned a restored broker into a mirror, and nobody led

State: fixed.

**Found by** independent testing of the operator's tools.

**Cause.** An empty `brokers` in `node.toml` marks the broker that leads from SQLite. A restore can give that role to one that once joined, and a repeated join filled the list in.

**Fix.** A repeated join refreshes that list, but never changes whether it is empty.

**Cost.** None.

**Test.** `test_it_does_not_change_which_broker_is_the_first` in `tests/server/test_repeated_join.py`.

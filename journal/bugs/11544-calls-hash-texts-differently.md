# 11544: calls hashed texts differently

State: fixed.

**Found by** independent testing of the connectors, beside `ProcessPoolExecutor`. 0.6.0 has it too.

**Seen.** Four calls took the words with `hash(word) % 4 == k`, and covered 665 of 1,000.

**Cause.** Each job's Python drew its own seed.

**Fix.** Jobs get the caller's `PYTHONHASHSEED`, or else 0. A seed that the caller's Python drew for itself [cannot be given to another](6616-connectors-fixes-broke-plain-programs.md), so a hash from home differs, as it does in a spawned worker.

**Test.** `test_a_call_gives_what_it_would_at_home[hashes of texts]`.

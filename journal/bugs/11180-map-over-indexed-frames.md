# 11180: `map` over `frames[i]` gave every call the last frame

State: fixed. Found by an independent check of the fix of 11105.

**Seen.** The object's `__getitem__` reused one buffer, and the calls succeeded.

**Cause.** A generator expression passed for harmless unless it had a listed instruction, and indexing was not listed. `map` then drained it before packing its items.

**Fix.** It passes only if all its instructions are listed as harmless: grouping items, or arithmetic on a range.

**Cost.** Any other expression costs a packing for each call.

**Test.** `tests/client/test_iterables.py`.

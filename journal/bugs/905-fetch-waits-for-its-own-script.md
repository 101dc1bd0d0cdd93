# 905: `fetch` hung under a script's lock on the same folder

State: fixed.

**Found by** independent testing of the fix of [501](501-two-fetches.md), which caused it. `flock results tidepool fetch 17 results` never ended.

**Cause.** Fetches took turns by `flock` on the user's folder.

**Fix.** They use the other kind of lock, which `flock` does not meet. A folder can only be locked shared in that way, so each takes one and steps back while it finds another's.

**Weighed.** A lock file would be left among the results by a killed command.

**Cost.** A turn comes up to 0.2 s late.

**Test.** `test_a_fetch_does_not_wait_for_the_lock…` in `tests/files/test_unpacking_beside_others.py`.

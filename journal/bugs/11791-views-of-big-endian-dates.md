# 11791: views of big-endian dates were garbage

State: fixed before any release. It came with the fix of [11540](11540-a-scripts-views-become-copies.md).

**Found by** independent testing of the clients' fixes.

**Seen.** A slice of a `>M8[D]` array read 394573983248322-06-02. A slice of a `StringDType` array raised `TypeError`.

**Cause.** NumPy's pickle swaps such dates to native order, and the view's old dtype was laid over them. `as_strided` cannot take a `StringDType`.

**Fix.** An array in another byte order travels as its own bytes. A view of texts is made with its whole's dtype, which holds them.

**Cost.** One more copy of such an array while it is packed.

**Test.** `test_a_call_gives_what_it_would_at_home[views that the script holds]`.

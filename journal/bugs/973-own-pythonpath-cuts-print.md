# 973: a script's own `PYTHONPATH` brought back the cut `print`

State: fixed.

**Found by** independent testing of the fix of [841](841-unbuffered-print-cut-short.md).

**Cause.** The `sitecustomize` that finishes each write is found through `PYTHONPATH`.

**Fix.** It is also the `usercustomize`, which is found without that. A venv imports none, which [1047](1047-other-pythons-miss-our-modules.md) mends for Debian's Python. For others 841 stays open.

**Cost.** One more import at each start.

**Test.** `tests/runtime/test_guest_side_effects.py`.

# 978: `program | { echo; mapfile; }` passed for a loop that passes lines on

State: fixed.

**Found by** independent testing of the fix of [836](836-mapfile-taken-for-a-loop.md).

**Cause.** Only an offerer's ancestors had to have written since it began. Any other shell was trusted for one earlier `echo`.

**Fix.** A bash whose script names `mapfile` or `readarray` must write again after the host first sees it as a filter.

**Weighed.** Asking that of every shell would decline the first safe point of each `| while read`, which the manual says is taken.

**Cost.** A sound loop in such a script is not saved until it has printed again.

**Test.** `tests/runtime/test_guest_side_effects.py`.

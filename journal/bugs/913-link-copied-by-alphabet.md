# 913: a link among the inputs became a stale copy, depending on how its name sorted

State: fixed.

**Found by** independent testing of the clients. With `runs` leading outside, `latest -> runs/7` became a second copy, and the job read an old model.

**Cause.** Links were judged in the order of their names, against a tree that changed meanwhile.

**Fix.** A link waits until those on its way have been judged.

**Cost.** None.

**Test.** The last of `tests/files/test_links_in_bundles.py`.

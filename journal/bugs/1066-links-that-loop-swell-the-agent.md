# 1066: a pattern of results through links that loop could fill an agent's memory

State: fixed. The fix of [1065](1065-results-behind-a-linked-folder.md) brought it in, so no release had it.

**Found by** independent testing of that fix, on a real pool. Its script was lost, so the bug was shown again by a test.

**Cause.** Matching called itself for each link, and kept a whole set of matches for each target, position and count of hops.

**Fix.** `files/matching.py` takes the pattern a step at a time, and visits each path once in a step. A second pass goes back over the steps, to keep only the links that led to a match.

**Cost.** Two passes. Links are passed in a pattern's first 40 steps, in place of any 40.

**Test.** `test_links_that_loop_cost_a_pattern_no_more_memory_than_the_tree_takes` in `tests/files/test_links_in_bundles.py`.

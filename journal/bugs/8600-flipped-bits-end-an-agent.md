# 8600: flipped bits kept an agent from starting

State: fixed.

**Found by** `promises-flips`, seed 337324, on busy cores. Every answer was right, but two agents ended by themselves.

**A marker.** The drill flipped the same bit in both lines of `format.again`, once through each of its names. That read as version 6, and the store was refused at every start.
Every release replaces that file, so a link `format.is-2` that still holds shows that none has. The lines now count as damaged then, unless `format` agrees with them.

**A certificate** was flipped after the node had mended its files, and before it loaded them. It now mends them again just before. A flip in the few milliseconds of loading still ends it once, and its service restarts it.

**Cost.** One more reading of the keys at a start.

**Tests.** `test_the_same_flip_in_both_lines_of_a_marker_is_no_later_version` and `test_so_is_one_that_flips_while_the_node_starts`.

# 1096: the test of a damaged guard failed once

State: two races of the test are fixed. Which of them struck is not known.

**Found by** the suite. It did not fail again in 81 runs on two loaded cores, so the races were found by reading, and forced with delays.

**Causes.** The test searched the file of a running etcd, and flipped bits at those places afterwards. If a page had been reused, etcd died of other damage, and was rebuilt with no warning:
2 of 4 runs with 0.3 s between the two. And if the audit found the damage before the test looked, the member did not answer, or was sound again: 3 of 4 runs with 2.5 s.

**Fix.** The member is paused for the flip, and a warning counts as a hit. The test still needs that warning. With such delays, 12 of 12 runs pass.

**Cost.** None.

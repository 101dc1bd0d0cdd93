# 11301: some work is still repeated with no reason

State: open. It costs time, and no answer.

**Found by** [the account of work](../accounting-for-work.md), with `python -m drills.chaos --long-jobs`. On 0.6.0, 21 of 200 seeds broke rule 17. After the fixes, 4 of seeds 2000 to 2239 did, and 3 of 141007000 to 141007119.

| Seed | What was seen |
|---|---|
| 2133 | A holder has a capture whose proposal only a replaced controller knew, and the runner loses power. Naming each such capture as a draft would cost a write for each save. |
| 2031 | A host that shuts down takes the only draft with it, while its controller is new. |
| 2047 | A trial starts from the inputs while the draft's host is off. |
| 2151, 141007042, 141007070, 141007074 | Not traced. In the last three the further work was still there at the start, so some may be the check's fault. |

**Test.** An expected failure in `tests/site/test_site_known_limits.py`.

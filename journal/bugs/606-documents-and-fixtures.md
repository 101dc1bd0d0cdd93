# 606: the manual contradicts itself, and the newest formats have no stored pool

State: partly fixed.

**Found by.** An independent listing of the manual's promises, which found 22 contradictions.

**Fix.** The package now calls itself 0.4.0.

**Still open.** The contradictions have not been gone through. No fixture has a vault's log or cold files.

**Test.** `tests/test_reach_of_checks.py` shows the second.

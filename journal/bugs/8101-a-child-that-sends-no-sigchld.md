# 8101: an ended child that sent no SIGCHLD stops saves

State: partly fixed. It is declined, with a true reason.

**Found by** independent testing of the fix of [7200](7200-a-snapshot-fails-a-leak-check.md), as a lead.

**Cause.** `clone` can make a child that sends another signal at its end, or none. The engine makes every child send SIGCHLD, so a living one is declined. One that had ended and was not yet waited for was taken for a leak check's helper if it had sent none.
With another signal it was saved, to come back as an ordinary child.

**Fix.** Both are declined until the parent waits, and `status` says so.

**Attempt.** Process 1 recorded each zombie's signal, and the engine made it with that. The expected failure then passed. But the engine first had to stop taking such a zombie for a leak check's helper, and one that has just been refused its trace looks the same. That would bring back part of 7200, a wrong answer, so it was undone.

**Tests.** `tests/snapshot/test_leak_checks.py`, with an expected failure.

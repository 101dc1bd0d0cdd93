# 4418: a controller that stood in passed its links' budgets

State: fixed.

**Found by** independent testing of relays. Standing in for two others, it used 281% of `relay_link` and 181% of its uplink's budget.

**Cause.** Each campus's core has its own scheduler, and each took the controller's relay, and the uplink in front of it, for its own.

**Fix.** The campuses that have used the relay in the last 30 s get equal parts of both, and the campus on which it stands always has a part of its uplink. The finder's run then used at most 94% and 61%.

**Test.** `test_a_controller_that_stands_in_keeps_to_the_budgets_of_its_relay_and_uplink`.

**Cost.** A part that one campus leaves unused is not lent to another.

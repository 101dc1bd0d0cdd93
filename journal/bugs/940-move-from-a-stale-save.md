# 940: a move set out from a stale save, and threw away an outage's work

State: fixed.

**Found by** independent testing of the fixes of 744 and 412. With the broker down for 100 s, a move into memory lost 97 s of a healthy job's work, and a drain 94 s.

**Cause.** Host and controller each asked only that a save had been committed since the move began. The capture in hand dated from the start of the outage.
The same held for a candidate that was ready, and whose claim waited for the broker.

**Fix.** Both ask `policy/freshness.py` whether the safe point is at most 20 s old, and otherwise save again. The controller adds the time that the delta needs on its links.
Each refusal doubles the allowance, so a job whose every save is slow still moves. A controller that reaches a broker anew gives up the candidates of its moves, which then pass that test again.
A job that is past its last save before a closing moves from what it has.

**Wrong turns.** Moving once a second save is no fresher than the first was weighed, but two outages in a row would defeat it. Counting the move's 4 minutes from the safe point would still have allowed these losses.

**Cost.** A move whose saves take 100 s more than their bytes need makes three more of them. A failover makes each move that is under way prepare again.

**Left in 0.5.0.** A job that had run for under 20 s was stopped at once for a move into memory, and independent testing of jobs' ends saw it stand still through an outage.
It now moves only if a broker has a leader's word at that moment. A ping was taken for that at first, which a broker with no majority answers too.

**Tests.** `tests/site/test_site_stale_moves.py` and `tests/acceptance/test_directories_in_memory.py`.

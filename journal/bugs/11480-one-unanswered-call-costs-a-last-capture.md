# 11480: one unanswered call costs a reclaimed job its last capture

State: fixed. It cost time, and no answer.

**Found by** the history checker, in [a run of 20,000 jobs](../doubts-at-full-size.md#repeated-steps). One reclaimed job repeated 2.1 s of work. Its last capture was given up 13 s after it was made, before its copy had begun.

**Cause.** A last capture is awaited for five minutes, unless the job is walled in. Then it is awaited only for as long as its work, or 10 s.
A job counted as walled in for a minute after any of its transfers got no answer. Behind NAT that is routine, since a relay is tried next.
Here a holder had failed to reach another campus 48 s before, and the job had been saved several times since. The same mark lets a trial be dropped as futile.
The controller does not log why it gives a capture up, so the cause is inferred from these times, and from the test.

**Fix.** A copy counts only if no relay is left to try, and a later save clears the mark. Failed transfers of inputs no longer set it.

**Cost.** A job that really is walled in waits until each relay has been tried.

**Left.** A replica that no relay reaches still sets the mark until the job's next save.

**Test.** `tests/site/test_site_reclaims.py`: a last capture that is held up for 45 s, after a failure that a relay or a later save has answered. Both repeated three steps before. Another test has a host that is walled in.

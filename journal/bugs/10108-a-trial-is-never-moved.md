# 10108: a trial on a host that reached no broker was never moved

State: fixed. It cost time, and no answer.

**Found by** independent testing of trials: a job of a minute had not ended four minutes after the heal.

**Cause.** Only runners were moved, and a move begins with a save, which needs the vault.

**Fix.** A trial that can be saved is adopted, and then moves like any runner. One that cannot, as its host has no broker or it waits for a cut-off campus, moves by a draft: a slot is booked, it is captured, and it is stopped once a peer has that. Its host is told that the capture may carry its output. Drains and closings go the same way.

**Test.** `tests/site/test_site_long_cuts.py`: a host that reaches no broker, and a drained one.

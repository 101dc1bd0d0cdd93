# 11655: after two outages with no save between, a capture might never get its receipts

State: fixed. It could have held up saves, and was never seen in a pool.

**Found by** reading the code.

**Cause.** A host took any receipts that it had reported for all that it owed. Those of the first outage did not cover the second's output.

**Fix.** It owes receipts for as long as they do not lead to a capture's output.

**Test.** `tests/host/test_stops.py`: receipts from an earlier outage do not pass for a later capture's.

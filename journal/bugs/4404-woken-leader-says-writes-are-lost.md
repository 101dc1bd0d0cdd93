# 4404: A leader that wakes from a pause says that the ledger has lost writes

State: fixed.

Found by independent testing of 0.5.0.

**Cause.** `CommitLoop.peek` refused for a halt before that was durable.

**Fix.** That refusal waits for the commit, as others do. `/v1/broker` and the log still read the halt from memory.

**Test.** `test_core_rights_and_charges.py`.

**Cost.** None.

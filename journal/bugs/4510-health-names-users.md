# 4510: `GET /v1/broker` names a user and a job without a token

State: fixed.

Found by independent testing of 0.5.0.

**Cause.** The warning of a lost file named its folder.

**Fix.** It gives a count, and the broker's log has the names.

**Test.** `test_vault_levels.py`.

**Cost.** An administrator must read the log.

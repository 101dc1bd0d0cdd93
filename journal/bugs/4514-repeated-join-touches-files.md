# 4514: A repeated join changes running jobs' files

State: fixed.

Found by independent testing of 0.5.0.

**Cause.** `chown -R` gives every file a new change time.

**Fix.** In a folder that is already the service's, only root's files change hands.

**Cost.** None.

**Test.** `tests/deploy/test_service_rights.py`, with the real `chown`.

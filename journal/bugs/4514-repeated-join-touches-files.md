# 4514: A repeated join changes running jobs' files

State: partly fixed.

Found by independent testing of 0.5.0.

**Cause.** `chown -R` gives every file a new change time.

**Fix.** In a folder that is already the service's, only root's files change hands.

**Cost.** None.

**Left.** The change has no test, and the case was not run again.

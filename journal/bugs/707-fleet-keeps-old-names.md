# 707: a lab that a fleet file put on the wrong campus could not be moved

State: fixed.

Found by independent testing of the operator's tools.

**How it showed.** The corrected file was refused, as the name was "a lab on" the old campus, until the leader restarted.

**Cause.** The index of names only grew, and new plans were checked against those that they replaced.

**Fix.** The index is rebuilt from tokens, members and the remaining plans whenever plans are applied or a token is revoked, by the code that builds it at a start.

**Cost.** One pass over the members for each of those commands.

**Test.** `test_a_name_is_free_once_nothing_has_it` in `tests/broker_core/test_core_access.py`.

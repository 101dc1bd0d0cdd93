# 2940: a restore undid a revocation that only an old client file knew of

State: fixed.

**Found by.** Following the steps of a restore at once. A user who was revoked while no controller ran could then submit again.

**Cause.** There were two. `tidepool brokers` sent the file's stamp only once, and a broker that has just started does not lead yet. And a leader ignored an older administrator until every
controller had said which tokens were revoked, although the steps have you revoke a lost controller only afterwards.

**Fix.** The command waits up to 10 s for a leader, and says so if none comes. The leader keeps what an administrator showed, and takes it in once the controllers have been heard, unless they revoked that token.
At first it kept that in memory, where a restart lost it. It is now in the ledger, and the test restarts the leader.

**Wrong turn.** The manual first said to repeat the command until a broker led. The same script showed that this left the second cause.

**Cost.** `tidepool brokers` takes 10 s while no broker leads.

**Test.** `test_an_administrator_who_calls_before_the_controllers_is_heard_after_them_unless_revoked` in `tests/broker_core/test_core_access.py`, and `tests/cli/test_waiting_for_brokers.py`.

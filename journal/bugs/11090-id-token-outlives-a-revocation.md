# 11090: an ID token brought back a client file after `revoke --user`

State: fixed.

**Found by** the second tester of [signing in](../signing-in.md), and first left as it was.

**Cause.** The pool's token is derived from the ID token, so that a repeat gives the same one. Nothing told a repeat from a replay after a revocation. A replay also set the group back.

**Fix.** A user's row has the hashes of her ID tokens that are still fresh, and the time of her last `revoke --user`. One whose file is gone is refused, and so is any from before that time. A repeat changes nothing.

**Rejected.** The time alone: a provider's clock may be a minute fast.

**Test.** `test_an_id_token_does_not_outlive_a_revocation` in `tests/broker_core/test_core_sign_ins.py`.

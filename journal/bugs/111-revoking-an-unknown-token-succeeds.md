# 111: `revoke --token` said "Revoked" of a miscopied token

State: fixed.

Found by independent testing of the guards.

**How it showed.** With one letter of the secret wrong, the command exited 0 and the real token still admitted hosts. Also, `host join` with its arguments
swapped printed the token in a traceback, and `revoke --token -` did not read standard input.

**Cause.** An unknown token was taken for a repeated revocation. The swapped token became a path that was too long.

**Fix.** An unknown token is `not_found`, unless the log of withdrawals shows that it was revoked. A node's folder may not look like a token, and the
command's errors have any join token cut out, wherever it was put. `-` is read as it is for `join`.

**Cost.** Revoking a token again after 4,000 later withdrawals is refused, with a message that allows for that.

**Tests.** `tests/api/test_token_commands.py`, and `test_revoking_an_unknown_join_token_is_refused_and_a_repeat_is_not`.

# 5526: a row `admin` in a list of users wrote an administrator's client file

State: fixed.

**Found by** independent testing of 0.5.0. It lay among the others, to be handed out.

**Cause.** Every name without a file got a token.

**Fix.** Such a list is refused before anything changes.

**Test.** `tests/cli/test_administering_users.py`.

**Cost.** None.

# 1091: in a restored pool, `revoke` of a mistyped name exited 0

State: fixed.

**Found by** independent testing of the operator's tools. So did `revoke NAME` for a user, with `--user` left out.

**Cause.** A restored pool bars a name that it does not know, since it may be a machine that joined after the backup. The command said so, and counted that as success.

**Fix.** It still bars the name, and exits 1, as in any other pool.

**Cost.** It exits 1 too where the name was such a machine's. The pool cannot tell the two apart. The API's answer is unchanged: a member with no campus.

**Test.** `test_revoking_a_name_that_no_machine_has_fails` in `tests/acceptance/test_after_a_restore.py`.

# 1006: root's `backup take` locked the owner out of a backup whose `vault` was a link

State: fixed.

**Found by** independent testing of the fix of [954](954-verify-as-root-rewrote-a-backup.md).

**Cause.** `take` wrote through the link, and giving the files back does not follow one.

**Fix.** Root is refused before it writes, and told to run it as the owner, as the manual does. `verify` and `restore` go on, as they write only to mend, and a restore needs root.

**Rejected.** Following the link: the owner could point it at anything of root's.

**Cost.** None.

**Test.** `test_root_writes_nothing_through_a_link_in_another_users_backup` in `tests/server/test_backup_losses.py`.

# 11183: `tail -f` repeats lines when a restore goes back past a log's rotation

State: fixed.

**Found by** independent testing of the fix of [10430](10430-tail-skips-and-repeats.md). A job renamed its log after its last save, and lost its host. All 46 lines were shown again, and none was lost.

**Cause.** At a rotation the follower forgets what it has shown, so it remembers only the present file.

**Fix.** It keeps what it has shown of the name's earlier files, up to a megabyte in all. When a restored file differs from the present one, it turns to the earlier one that matches furthest. At each rotation after that it looks only among the later ones, so a new file that happens to equal an old one is shown.

**Wrong turn.** Choosing by the number of bytes that match let a header, which all the files share, win over the right file when `tail` had begun in the middle of that.

**Tests.** The last three of `tests/client/test_following_a_file.py`.

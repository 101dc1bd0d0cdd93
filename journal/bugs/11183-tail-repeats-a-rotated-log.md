# 11183: `tail -f` repeats lines when a restore goes back past a log's rotation

State: open. No fix was tried.

**Found by** independent testing of the fix of [10430](10430-tail-skips-and-repeats.md). A job renamed its log after its last save, and lost its host. All 46 lines were shown again, and none was lost.

**Cause.** At a rotation the follower forgets what it has shown, so it remembers only the present file.

**Test.** An expected failure in `tests/client/test_following_a_file.py`.

# 11122: rot after `rerun --resume` was saved as sound

State: fixed.

**Found by** independent testing of the fix of [10203](10203-rot-saved-as-sound.md). A file of the resumed checkpoint rotted before the new run's first save, and wrong lines were committed.

**Cause.** That fix takes a file's content from the checkpoint's manifest. An exported checkpoint is a bundle, and has none.

**Fix.** As for [inputs](11123-rot-in-an-input.md), with the job's deleted files and the host's libraries too.

**Test.** `test_so_does_rot_between_a_restore_and_the_next_save` in `tests/acceptance/test_file_systems.py`.

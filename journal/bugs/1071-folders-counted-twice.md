# 1071: a guest's folders counted twice towards the limit on exact times

State: fixed. The fix of [995](995-guest-differs-from-a-process.md) brought it in.

**Found by** independent testing of that fix. Only the find's title was kept, and a test showed it again: 700 folders of one file each got whole seconds in a guest of 256 MB.

**Cause.** A folder was counted as an entry of the list, and again as a parent. Folders of the same name on two drives counted once.

**Fix.** One set holds each drive's paths.

**Cost.** That set holds the files' names too, up to the limit, while the guest boots.

**Test.** `test_a_folder_counts_once_towards_that_limit` in `tests/vm/test_vm_endings.py`.

# 11109: a rerun was refused because two folders each had a `__pycache__`

State: fixed. Found by an independent check of the fix of 11025.

**Seen.** "Several inputs fill '__pycache__' together".

**Cause.** Every shared name counted for [11025](11025-rerun-mixes-up-folders.md).

**Fix.** Python's and Jupyter's caches do not, since what is left over in them changes nothing.

**Test.** `test_pythons_caches_do_not_keep_two_folders_from_a_rerun`.

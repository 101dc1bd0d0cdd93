# 11463: a rerun from another folder replaced the wrong input

State: fixed. Found by an independent check of the fix of [11025](11025-rerun-mixes-up-folders.md).

**Seen.** A job had `-i conf -i ../site/conf`. A rerun from `site` with `-i conf` dropped the first input's files, kept a deleted one of the second, and succeeded. With folders' contents, `-i .` dropped both inputs.

**Cause.** An input that was only spelt alike counted as much as the very same folder.

**Fix.** One function says which input is meant. The spelling counts only if none lies in that folder, as after the project has moved.

**Test.** `test_a_rerun_from_another_folder_replaces_the_input_that_lies_there`.

# 5611: the fix of 4605 missed five ways to old inputs and limits

State: fixed. Found by independent testing of that fix.

**Seen, and why.** Any `-i` excused a removed mend. `--resume` dropped the record of folders. A file that had been mended by name was not counted as its folder's. Folders were matched only by real path, and by row in only one direction. Limits from `release` were not read.

**Fix.** A removed mend leaves its inputs' names, and each must be given again. The record passes through `--resume`, includes single names, and has the relative path too. Limits come from the jobs' records. A second `--resume` of an array leaves out what has succeeded; a single job may still be resumed twice, as the manual's "the first job goes on" implies. It costs nothing.

**Test.** `tests/cli/test_sweeps.py::test_a_rerun_knows_its_folder_after_a_resume_a_mend_by_name_and_a_move`.

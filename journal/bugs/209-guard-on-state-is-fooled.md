# 209: the guard against a safe point without state was fooled

State: closed when [the guesses were deleted](../deleting-the-guesses.md). A restore no longer does this, and a job's own exit 85 does what it does anywhere. Its case is in `tests/snapshot/test_ordinary_scripts.py`. The rest of this entry is from before that.

**Found by** independent testing with programs from the field. A job saved `run/model.txt` in the background and appended to `run/metrics.csv`. Its plain safe points were taken without the model, and its output was doubled. Exit 85 passed the guard altogether.

**Cause.** The guard kept only top-level names, was content with any one, and compared change times with the wall clock.

**Fix.** `safe_points/laid_files.py` wants every file of the save, and compares each with its own inode, size and time at the save's end. Asking for the very same names would fail a job that
numbers its files by step, so names that differ only in numbers stand in for each other. Exit 85 is judged too, if a process that saves in the background was alive at it: the job fails, or goes back if it was asked.
An empty folder is no save, and an absolute link into the folder is turned to `/work`.

**Not covered.** The guard knows only the present instance. A job that is restored into a phase with no background call is believed, as in [210](210-plain-safe-point-first.md).

**Open.** Independent testing of this fix had the program leave with 0 and its wrapper exit with 85. The saver has gone by then, just like a stage that has finished and needs no state.
Failing the job if the next start runs the same command in the background again was weighed. It would also fail a script that does one case in each start.
No rule can part the two: `train; exit 85` makes the same calls whether `train` has left off or has finished its case, and only what it has in mind for the next start differs. Going back does not help, since an exit that was not asked for comes again.

**Cost.** A job that wrote only some of the files is now declined.

**Tests.** `test_another_kind_of_safe_point_needs_each_file_of_the_background_save`, the link's test and the failure "writes nothing", in `tests/runtime/test_background_saves.py`.

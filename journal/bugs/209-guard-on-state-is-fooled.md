# 209: the guard against a safe point without state was fooled

State: a limit. The last section is the latest. What is left is a [known issue](../../README.md#known-issues).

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

## After 0.5.0

**Found by** independent testing of jobs' ends, once [the guards had been deleted](../deleting-the-guesses.md). A job that exits with 85 without having written its state starts over, and prints its lines twice, as it would anywhere.

The host has no fact here: that program writes a marker file, and a sound one writes its state by a path of its own. Calling the last `write` at the exit was weighed, but the program's data may then be half changed.

**Tests.** `tests/runtime/test_unsound_safe_points.py`.

**Failed attempt.** The host failed a job whose new start repeated all the output of the one before. That also failed a sound program that prints only a banner, so it was not kept.

## Attempt

As a program that had passed up a save exited, `tidepool.guest` looked for any file that could be a newer state. If there was none and the code was 85, the job failed. That caught both reported cases.
But independent testing of it failed sound jobs, and it was undone. One kept its state in an empty marker file, which is just what the reported job makes without keeping any. Up to that exit the two make the same calls.

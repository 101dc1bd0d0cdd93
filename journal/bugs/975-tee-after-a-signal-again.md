# 975: after a signal, `tee` again doubled one file and emptied another

State: fixed by snapshots, when [the guesses were deleted](../deleting-the-guesses.md). Its case is in `tests/snapshot/test_ordinary_scripts.py`. The rest of this entry is from before that.

**Found by** independent testing of the fix of [822](822-signal-and-tee.md). Rounds in the background summed 420 for 300, and behind a Python driver with a stop file a log kept 10 of 120 lines, which f0639de got right.

**Cause.** Behind a shell, all that ran in the background counted as cut short. Behind anything else only a program with a handler did.

**Fix.** `safe_points/heeding.py`. A program without a handler that changed no file before its `tee` ended has nothing to resume, so it was not cut. Behind a wrapper that is no shell, a new file with a name such as `STOP`, `abort` or `halt` shows that it was.

**Still open.** This is a rule of thumb. A program in the background that writes files and finishes its round by itself makes the same calls as one that a stop file has ended, and its `tee` is continued. Sending both back to their checkpoints would be right, and would never save the wrapper that the manual describes.

**Wrong turns, found by independent testing of this fix.** Any empty file that changed within 2 s passed for a stop file, so a heartbeat doubled a log. And the signs were sought only after the exit, so a wrapper that removed its stop file lost 113 lines of 120. Stop files now go by name, and are seen as they are made. A folder that has changed since the signal counts as a changed file.

Testing those repairs found that watching only the top folders missed `out/STOP`, and kept 9 lines of 100, so a walk at the exit was added again. A stop file in a subfolder that is removed before the exit is still missed.
It also found that the rule about folders doubles the log of a script that renames its own state after a round (170 for 120). That stays open, since dropping the rule brings back the loss of 113 lines.

Names that results can have too are in [1043](1043-result-passes-for-a-stop-file.md). A stop file in a subfolder that is gone could be seen by watching every folder, but those that are made after the signal would still be missed, and the kernel's watches are shared with other jobs.

**Cost.** A walk of `/work` and `/tmp` at such an exit, and two more calls in each `tee`.

**Test.** `test_a_tee_is_cut_short_only_if_its_program_can_have_been_told` in `tests/runtime/test_logs.py`, and an expected failure.

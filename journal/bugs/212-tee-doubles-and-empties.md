# 212: the sandbox's tee doubled files, and emptied a finished stage's log

State: fixed.

**Found by** independent testing of the runtime. `seq 10 | tee cases.txt` grew at each exit 85, so a sum was 550 for 220. A restore left `stage1.log` empty.

**Cause.** After exit 85 `tee` appended to every file that it had ever written. After a restore it appended only if it had been running.

**Fix.** One rule for both. `tee.sh` records each file with its input pipe, and the host sees at the freeze, or process 1 at the held exit, which of those pipes are open. Such a file is continued.
A finished one is emptied only at its first new byte. The list is put into the directory only for the capture, so the job no longer sees any marks. The earlier releases' marks and list are still read.

| What the plain rule got wrong | Now |
|---|---|
| A list that is made anew at each start stayed stale once it was empty. | A file that has been replaced once gets the real `tee`. |
| A program that leaves with 0 for its wrapper to exit with 85 has ended its `tee` first. | It counts as running if `TIDEPOOL_DUE` was found during its life, or a program had a handler when the signal came. |
| Of two stages with one log, the silent first used up the second's mark. | The record says which of the start's `tee`s was cut. |

Two cases look alike from outside, and follow the manual's table: a stage whose second run is rightly empty keeps its old file ([1055](1055-silent-tee-keeps-old-lines.md)), and a finished stage that prints "skipping" replaces its log.

**Cost.** A few more short programs at each `tee`, and a start of Python for a file from before a save. Older hosts ignore the list's new kinds of line.

**Tests.** `tests/runtime/test_logs.py`.

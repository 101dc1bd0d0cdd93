# 1055: a `tee` that is given nothing in a later start keeps the last round's lines

State: fixed when [the guesses were deleted](../deleting-the-guesses.md). Its case is in `tests/snapshot/test_ordinary_scripts.py`. The rest of this entry is from before that.

**Found by** independent testing of jobs for HTCondor. `checker | tee problems.txt; exit 85` still had round 1's problem in round 3, and `[ -s problems.txt ]` gave the wrong verdict.

**Why no rule can serve both.** `mesh | tee mesh.log; exit 85`, whose `mesh` finds its work done and prints nothing, makes the same calls, and the manual promises that it keeps its log.
Emptying after every exit that was not asked for would lose that log. Emptying only files that the script goes on to use fails too: `[ -s ]` leaves no trace, and a script that reads `mesh.log` at its end needs the old lines.

**Built and run.** After an exit with 85 that was not asked for, each finished `tee` was listed so that the next would empty its file at once. The bug's test passed. Of the 22 cases of `test_a_file_has_what_the_job_meant_*`, the one that stands for `mesh` failed: its log was empty, where the manual promises `done`.

**Traced.** A checker and a mesher, each a C program that prints one line only if it finds no `state`, ran twice as `./prog | tee log; exit 85` under `strace -ff`. With numbers, addresses and the shell's waits masked, the first starts differed only in the text of that line, and the second starts, of 228 lines, not at all. One needs its file emptied and the other needs it kept. Only what the script does with the file later could tell them apart, and it may do nothing.

**Test.** An expected failure in `tests/runtime/test_logs.py`.

# 213: exit 85 emptied a log

State: fixed. The last section is the latest.

**Found by** independent testing of the runtime: behind the manual's wrapper for SIGTERM, behind `| tee log >/dev/null`, and whenever the exit was not asked for.

**Cause.** The host predicted from descriptors 1 and 2 of living processes, and only for exits that it had asked for.

**Fix.** Prediction cannot work: `solver >out.$n` in a loop looks just like `train >log` behind a wrapper. So `safe_points/logs.py` watches what the next start does, against a copy.

- A file that was being written when the job was asked puts that exit on trial. The job restarts unsaved, and goes back if the file is emptied. One trial that passes serves the instance.
- A log that was open at an unasked exit fails the job once it has lost lines, unless the script had read or moved it. A `tee` that the exiting program feeds counts too.
- A finished stage's `>log` that a start only empties gets its lines back.

Joining the pieces was weighed and dropped. It is wrong for a program that prints its table again with new values, and for a script that reads the log before its end.
The host's own reads first passed for the job's, so they now leave no access time.

**Open.** `prog >log; [ -e done ] || exit 85`, unasked, still replaces the log, as it does anywhere. Nothing tells it from a file that is meant to be made anew.
`echo $step >progress; [ -e done ] || exit 85` makes the same calls and is right. Failing, joining or setting lines aside would each change that job's result, and going back changes nothing, as the exit is the job's own.

**Cost.** A job for HTCondor that lost lines so now fails, and must use `>>`. A trial delays a save by one more exit. Each start copies up to 256 MB of logs.

**Tests.** `tests/runtime/test_logs.py`, with an expected failure for the open part.

## After 0.5.0

**Found by** independent testing of jobs' ends, once [the guards had been deleted](../deleting-the-guesses.md). After exit 85 or a restore, `>log` and `tee log` emptied a log, and the job succeeded.

**Fix.** At an exit with 85 and at each capture of files, the host notes the last lines of the results that hold that program's output and were not opened for appending. The list travels in the checkpoint.
If at the end the file lacks those lines, and no other has them, the job fails. Nothing is repaired.

**Failed attempt.** The list first lay at the top of a snapshot's state, where a restore allows only folders, and the job was held.

**Cost.** Such a job fails only at its end, with its results. A finished stage's log is not watched, nor is one that a program opens itself.

**Tests.** `tests/acceptance/test_emptied_logs.py` and `tests/runtime/test_due_file.py`.

**Wrong turn, found by independent testing of this fix.** A job that sorted its output in place failed, though nothing had started again. Lines noted at an offer now matter only to a restore from there.

`drills.composed` had 5 such jobs in 300. It accepts this failure only for a file that also loses lines outside the pool, and still compares all files and output.

**Two holes, found by independent testing of the core.** Any newer packed file passed for the log, unread, and a log behind a filter other than `tee` was not noted. Packed files are now searched, and pipes followed to their ends.
The test is `test_a_job_succeeds_only_if_its_earlier_lines_were_kept`.

Following every filter then failed sound jobs, as independent testing found: `gzip` and `awk 'END {...}'` write though the program has printed nothing. Only filters that pass lines on are followed, and a packed file counts only if it holds some.

**Filters.** A list of those that pass lines on let `perl -pe`, `nl` and `grep -v PENDING` lose rows, as independent testing of that fix showed. Every filter is now followed unless it is known only to sum up.

# 213: exit 85 emptied a log

State: closed when [the guesses were deleted](../deleting-the-guesses.md). A restore no longer does this, and a job's own exit 85 does what it does anywhere. Its case is in `tests/snapshot/test_ordinary_scripts.py`. The rest of this entry is from before that.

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

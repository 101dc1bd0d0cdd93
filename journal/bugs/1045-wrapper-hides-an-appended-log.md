# 1045: behind a wrapper, a log that was appended to was not watched

State: fixed by snapshots, when [the guesses were deleted](../deleting-the-guesses.md). Its case is in `tests/snapshot/test_ordinary_scripts.py`. The rest of this entry is from before that.

**Found by** independent testing of the fix of [900](900-script-empties-the-log-that-it-appends-to.md). The manual's wrapper around `echo heading >log; train >>log` succeeded with 5 lines of 40. A log that the program opened with "w" was not set aside either.

**Cause.** Logs were noted at the exit with 85, when the program had gone.

**Fix.** They are also noted at the signal, and are listed if the program counts as cut short, as for its `tee`, and the script has not read them since. Lines that the next start empties go to `.tidepool-earlier-lines`.

**Wrong turns, found by independent testing of this fix.** At first such a job failed. So did a sound loop that does the interrupted case again with a new log, and makes the same calls.
And a list of unfinished cases, which the last start rightly left empty, got its old lines back. A file that is noted at a signal is now never filled again.

A second reader found that the test only looked for the file. Once it read the file, every other start's lines were missing: the host's own look at the log had passed for the script's. It now hears of the job's reads first.

More testing showed that a table of 5 MB, rewritten at each start, piled up there until no holder took the checkpoint of a job with 16 MB of `disk`. The lines now take a quarter of `disk` at most. Such a job's results still grow by up to 32 MB.

**Weighed.** A trial start, as for `>`, would send such a job back and not fail it. But it would signal every sound job of this kind again just as it starts, when its program has no handler yet.

**Open.** With `TIDEPOOL_DUE`, the host does not learn who looked. `: >log; round >>log; [ -e $TIDEPOOL_DUE ] && exit 85` makes the same calls, is right, and would fail.

**Cost.** An exit after a signal walks `/work` and `/tmp` if logs were open and no program had a handler.

**Tests.** `test_the_log_to_which_a_program_appended_until_its_wrapper_stopped_it_is_watched` and the next three in `tests/runtime/test_logs.py`, of which the last is an expected failure.

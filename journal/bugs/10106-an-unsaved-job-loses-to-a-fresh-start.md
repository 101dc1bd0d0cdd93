# 10106: a cut-off job with nothing saved got no trial, and then lost to a fresh start

State: fixed. It cost time, and no answer.

**Found by** independent testing, with recorded runs and of trials. It waited 303 s, and was then replaced however long it had run.

**Cause.** Both the trial and the wait for the campus were worked out from the saved checkpoint, and each gave up if there was none.

**Fix.** Such a job starts on trial from its inputs. The record has `started_at`, from which its unsaved work is counted. A runner that 0.6.0 started has none, and gets the longest wait.
A trial that had failed also let the next start take over after the ordinary wait. With no trial to be had, the job now waits for its campus just as long.

**Test.** `tests/site/test_site_long_cuts.py`: the first two.

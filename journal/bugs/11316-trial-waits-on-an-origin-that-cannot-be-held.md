# 11316: a trial waited for its origin's save, though only its own capture could be held

State: fixed. It cost time, and no answer.

**Found by** the fault simulation on 07c7064d: seed 157033039 of `--old-hosts --reboots --cut-offs`.

**Cause.** The pool's only other lab had a host of 0.5.1, which cannot hold a capture from the middle of a line. The origin went to one holder, and rested there for a minute before a later capture could take its place. The trial had ended, and was dropped as unsavable just then. The saved checkpoint was gone, so the job waited for ever.

**Fix.** If an origin lacks two near holders, and a near host is barred from only that capture, the trial's own takes its place at once.

**Test.** `tests/site/test_site_better_holders.py`: a trial is saved by its own capture.

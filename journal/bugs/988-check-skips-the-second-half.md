# 988: `check` never restored from the second half of a job

State: fixed.

**Found by** independent testing of every promise. A job whose last third keeps a sum only in memory passed.

**Cause.** It restored from the first safe point and from half way, so a stage between those was missed too.

**Fix.** A job that ends in time and has passed gets one more run, in which it is lost after each tenth of its work. Each start is first saved at once, since starting can take longer than a tenth,
and a first safe point can come before any work. If the time runs out in that run, the verdict says so.

**Weighed.** A third restore in the same run would have upset the signs of a job that starts over, which count on two, and would still miss the stages between.

**Also mended.** Under load, a job that ended early on finding its pid file got "cannot tell". Its saves and its lost work were counted as running.

**Briefer stages** could still get no restore. So a job of files gets a last run, in which it is lost at every safe point. At first only printing counted as work, so independent testing found every other point of a silent job skipped. That takes up to 30 s plus five times the job's run, and the verdict says if it was cut short.

**Cost.** A check of a sound job takes about 3.5 times the job's run, where it took 2.2, and ten more starts.

**Test.** The two about stages in `tests/cli/test_check.py`.

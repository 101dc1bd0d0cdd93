# 4305: a job succeeds though a declared result is a dead link

State: fixed.

**Found by** independent testing of jobs' ends. `out.txt` led to `/scratch/run/out.txt`, which did not exist. In another job one match of `*.out` led into `/tmp`. Both succeeded without the data.

**Cause.** Any absolute target outside the scratch folders was taken to exist, and a pattern was missing only if all its matches were dead.

**Fix.** A target outside `/work` must exist in the job's data, software or system. One dead match makes its pattern missing. A guest's drives are not opened, so there only the folder is judged.

**Test.** `tests/acceptance/test_dead_links.py`.

**Wrong turn, found by independent testing of this fix.** A link to `/dev/null`, by which a job discards an output, counted as dead.

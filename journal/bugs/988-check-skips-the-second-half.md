# 988: `check` never restores from the second half of a job

State: open. No fix has been tried.

**Found by** independent testing of every promise. A job whose last third keeps a sum only in memory passes.

**Cause.** It restores from the first safe point and from half way.

**To try.** A third restore near the end. The comparison of logs expects three saves, and a job may end before a late one.

**Test.** An expected failure in `tests/cli/test_check.py`.

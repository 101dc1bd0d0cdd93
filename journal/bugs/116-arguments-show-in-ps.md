# 116: a job's arguments show in `ps` on a host that is not a service

State: open.

**Found by.** [The journal](../sandbox.md).

**Cause.** Every user may read any command line, unless `/proc` is mounted with `hidepid`, which only root can do and the service does.

**To try.** Nothing has been tried. A program reads its arguments from the memory that procfs shows, so an ordinary user's agent may have no
way.

**Test.** `tests/runtime/test_open_bugs_of_sandboxes.py`.

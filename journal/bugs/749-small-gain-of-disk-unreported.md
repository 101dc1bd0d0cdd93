# 749: a job waits for disk that a host has already freed

State: open.

**Found by** the fault simulation with `--crowd --streams`, seed 6317. A job of 200 MiB waited for 130 s beside an idle host that had the room, and whose last report said 194.

**Cause,** by reading. A host reports its free disk only once that has changed by a twentieth.

**No fix was tried.** Reporting every gain would add a message to each save. A host could instead report a gain once it has lasted some seconds.

**Test.** An expected failure in `tests/site/test_site_open_bugs.py`.

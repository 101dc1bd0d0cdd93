# 749: a job waits for disk that a host has already freed

State: fixed.

**Found by** the fault simulation with `--crowd --streams`, seed 6317. A job of 200 MiB waited for 130 s beside an idle host that had the room, and whose last report said 194.

**Cause,** by reading. A host reports its free disk only once that has changed by a twentieth.

**Fix.** Every gain is reported. The guess that this would add a message to each save was wrong: small losses stay unreported, so the figure stays at its peak, and only a new peak is news.

**Cost.** A message more when a host's free disk reaches a new peak.

**Test.** `test_a_host_says_when_it_has_gained_the_disk_for_a_job` in `tests/site/test_site_hosts.py`.

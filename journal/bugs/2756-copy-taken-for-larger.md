# 2756: a job does not go to a host that would only just hold it

State: open. Nothing is lost.

**Found by** seed 43001408 of the fault simulation, with `--networks --streams --crowd`. The network plays no part.

**Cause.** A controller takes a copy's size from the disk that its holders report for the job. They report as a save arrives, while they still have the version before it, and not when that is deleted. So a copy of 96 MiB counts as 108.

**Not tried.** The ledger's size is compressed, and too low a guess would send a whole copy in vain. Holders would have to report the size of the newest version by itself.

**Test.** An expected failure in `tests/site/test_site_open_bugs.py`.

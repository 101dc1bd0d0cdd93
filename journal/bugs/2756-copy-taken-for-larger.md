# 2756: a job does not go to a host that would only just hold it

State: fixed.

**Found by** seed 43001408 of the fault simulation, with `--networks --streams --crowd`. The network plays no part.

**Cause.** A controller takes a copy's size from the disk that its holders report for the job. They report as a save arrives, while they still have the version before it, and not when that is deleted. So a copy of 96 MiB counts as 108.

**Fix.** Holders also report what their largest version would take by itself. The ledger's size will not do: it is compressed, and too low a guess would send a whole copy in vain.

**Test.** In `tests/site/test_site_idle_hosts.py`.

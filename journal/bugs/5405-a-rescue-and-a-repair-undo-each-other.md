# 5405: a rescue and a repair undid each other

State: fixed.

**Found by** seed 96001065 of the fault simulation, with `--networks --snapshots --streams --crowd`.

**Cause.** A lost runner came back as the only second holder. Each new try at rescuing the job's draft took it off the holders, failed, and the repair began again, 200 times a turn.

**Fix.** No rescue is begun while a repair is on its way to that host.

**Test.** That seed, in `tests/site/test_site_networks.py`. There is no scripted test.

**Cost.** None known.

# 314: after a restore, a job whose holders were away went on from an older state

State: fixed, at the price of held jobs.

**Found by.** The manual, which admitted it.

**Cause.** The restored ledger did not know that a later save existed, and the job's first new save outlived it. A rollback that only a
client's stamp proves was said not to halt the pool, and ids to overlap after two restores; those were not reproduced.

**Weighed.** A later save that comes back after the job has committed anew cannot win, as that would take back output that was shown. So the job
must wait, and a restored ledger does not know for whom: any two hosts in different labs may be the holders, even hosts that joined after the backup. Waiting for
every known host would stop all unfinished jobs after each restore, since some desktops are always off.

**Fix.** A controller has the lost record, with its MAC and its holders. Its hello now lists every job's latest save, and a recovered ledger takes those back as it does from holders.
A review already waits for every controller, so no job starts first. The job is then stranded on the right hosts. Controllers and holders that joined since the backup were
missed at first (950, 951). The list is also written to the controller's disk every 2 s (`site/saves_file.py`), for a restore after a power cut.

**When that list may be missing.** If a job's controller is lost with the brokers, or loses power within 2 s of the job's last save, nothing in reach knows of that save. Holding every job had been rejected, since a release with the holders off loses the same save.
But then the owner chooses that, and not the pool. So unless every controller kept running and has a stamp of the lost ledger, all unfinished jobs are held as `later_save_possible` (`core/unheard_hosts.py`). That is every job, as one that was queued at the backup may have run on any campus.
They go on by themselves once each host that the ledger knows has connected or been revoked. An owner's own hold stays. In a large pool some host is always off, so expect to release them by hand.

**Cost.** About 500 bytes for each saved job in each hello, and in a file that is rewritten while saves go on.

**Tests.** `tests/broker_core/test_core_absent_holders.py` and `tests/acceptance/test_restore_without_holders.py`.

**With `--salvage`,** the old ledger now names the save and its holders ([4503](4503-salvage-omits-output.md)).

**Holders that joined after the backup** were first thought to be known to nobody. But jobs go on by themselves only if some controller has every withdrawal. So a host's joining is now logged as one, and the restored ledger waits for that host too.
Joins then count towards the 4,000 withdrawals that are kept. The test is `test_jobs_wait_for_hosts_that_joined_since_the_backup_though_their_controller_is_lost`.

**Brokers of 0.5.0 logged no joins,** so a roll of hosts from their time may be short. A leader now marks the ledger while every broker logs them. Without that mark, jobs that would wait for every host wait for their owners.
That costs a `release` after a restore of an older backup, if a controller was lost or restarted too. The test is `test_jobs_go_on_by_themselves_only_if_the_lost_ledger_logged_who_joined`.

**A second restore** held every job too, since the controllers' stamps were of a later era than the backup. The review now counts from the era that a controller has served.
The opposite mistake was there as well: with a backup of the restored pool, nothing was held, though no controller had listed the jobs that a late folder brought back. So a restore now waits for hosts if it merges unfinished jobs of another era.
The test is `test_a_second_restore_waits_for_hosts_only_if_it_brings_back_a_job_that_may_have_saved`.

**No fix is possible for the rest.** In the expected failure, the restored ledger, the controllers and every host that is on have the same bytes whether or not the job ran and was saved on the two that are off. To start it would break P2 in one of those cases.

**Still open.** Jobs that stay held while any host is off are an expected failure in `tests/broker_core/test_core_known_limits.py`.

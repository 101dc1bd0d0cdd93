# 11306: after a cut-off, a job's line was closed before its hosts had called

State: fixed. It cost time, and no answer.

**Found by** the fourth run at full size, on 5399bbf5. A campus was cut off for 90 s, and lost a lab meanwhile. Two jobs that it had restored by itself went back by 213 and 94 s, within 5 s of the heal.

**Cause.** Their lost runners had started again, and were among the first hosts to call. They knew of no line, and had no instance, so nothing seemed left to wait for. The controller was to close no epoch while hosts were still calling.
But it waited only for the grace that the first caller began. That is six seconds, and the next crowd of callers began a new one, which did not count. No simulated pool had enough hosts for a crowd.

**Fix.** After a silence that is long enough for a campus to have gone on alone, no epoch is closed for 45 s, or until all its hosts have called.

**Cost.** In that time a restore runs on trial, and a trial from a save makes no saves.

**Wrong guess.** The run's table showed healthy jobs taken over too. Their trials had been dropped at the heal, and the table took the instance that was last captured for the one that lasted.

**Test.** The last of `tests/site/test_site_long_cuts.py`. The cause was read from the hosts' notes and the code, and the run has not been repeated.

# 8302: first saves that were never completed kept every job from the last host

State: fixed.

**Found by** seed 146010611 of the fault simulation, with `--networks --snapshots --streams --crowd --ill-timed`.

**Cause.** Two jobs lost their runner when one holder had their first saves. Those copies might still be committed, so they stayed until a takeover closed the epoch (rule 5). They took the disk of the only host that could take over.

**Fix.** A job with nothing saved goes back to the queue if its runner is known to be gone, it has waited a minute, and a copy of it lies on a disk for which some job waits. That closes its epoch.

**Cost.** Such a job no longer goes before other users' new jobs.

**A silent runner** may still have the work, so its job first waited until that host returned. It now also goes back, once it has waited a minute and as long again as that work took.
Any host with room would have taken it over sooner. Using up the capture's number would have spared the epoch, but outlives only earlier drafts, so the copy would have stayed.

**Not shown on a real pool.** In two local pools with a nearly full host, the job started again without the fix too.

**Test.** `test_a_first_save_that_was_never_completed_does_not_keep_its_job_from_the_last_host` in `tests/site/test_site_futile_work.py`, for both kinds of runner.

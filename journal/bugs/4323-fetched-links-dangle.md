# 4323: a fetched checkpoint had dangling links

State: fixed.

**Found by.** Independent testing of how jobs end.

**How it showed.** A link to `/work/step-1` led nowhere after `fetch --checkpoint`.

**Cause.** An export keeps links as they are, for a job that resumes from it.

**Fix.** The client makes them relative as it fetches, by the rule that results use.

**Cost.** None.

**Test.** `test_a_link_into_work_leads_into_a_fetched_checkpoint`.

# 7401: a job with no second lab starved another's first save

State: fixed.

**Found by** seed 99000169 of the fault simulation ([6407](6407-crowded-seeds-still-fail.md)).

**Cause.** It sent each capture whole to its one holder, as a first save. It was always the older, so the other job got only the gaps, in which its capture went stale.

**Fix.** With one holder, a capture goes as an ordinary save. It is promoted when a second is found.

**Test.** `test_copies_of_a_job_that_has_no_second_lab_starve_no_other_first_save` in `tests/site/test_site_crowds.py`. It was not run on real processes.

**Cost.** None known.

# 7401: a job with no second lab starved another's first save

State: fixed.

**Found by** seed 99000169 of the fault simulation ([6407](6407-crowded-seeds-still-fail.md)).

**Cause.** It sent each capture whole to its one holder, as a first save. It was always the older, so the other job got only the gaps, in which its capture went stale.

**Fix.** With one holder, a capture goes as an ordinary save. It is promoted when a second is found.
Seeds 99003912 and 99003999 then showed that such copies still filled a link, and the disk of a host that a job waited for. So once one has arrived, the next capture waits four times as long as it took, up to a minute.
A first version also waited after refused copies, and two tests of jobs that had shrunk failed.

**Test.** `test_copies_of_a_job_that_has_no_second_lab_starve_no_other_first_save` in `tests/site/test_site_futile_work.py`. It was not run on real processes.

**Cost.** When a second lab appears, the first save may be of a capture that is a minute older.

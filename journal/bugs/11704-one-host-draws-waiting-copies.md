# 11704: a lab of one host drew the copies that waited elsewhere

State: fixed. It cost time, and no answer.

**Found by** the real run of 20,000 jobs, in which such a host held the copies of very many jobs.

**Cause.** The search for a shorter queue went by labs' links alone, and one host never fills its lab's. [3091](3091-a-small-lab-draws-copies.md) passed over such a host only once it was worn. That real run was not traced further. In a scripted pool the host got 35 of 36 jobs.

**Fix.** The search passes over a lab whose hosts hold too many copies, by the measure that the first choice uses.

**Test.** `test_a_lab_of_one_host_does_not_get_every_copy_that_waits_elsewhere` in `tests/site/test_site_links.py`.

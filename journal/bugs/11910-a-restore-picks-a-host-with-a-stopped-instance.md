# 11910: a restore picked hosts that could not make a candidate

State: fixed. It is older than the redesigned hold.

**Found by** independent testing of holds, beside [11870](11870-a-released-hold-still-stops-its-job.md). On three healthy hosts, a job's restore swapped between two of them for as long as it was watched.

**How it showed.** Plain reclaims reach the same state in the scripted pool: three hosts with slots and one without, each reclaimed 3 s after the job came to it. The job stood still for 300 to 600 s, and then its last capture was given up.

**Cause.** A host keeps a stopped instance until its epoch is closed, and ignores an order to prepare meanwhile. Placement barred only the host at the top of the line. With two others, one was always out of its back-off. So a restore always seemed under way, and nothing saved the capture, which would have closed those epochs.

**Fix.** No host is picked that still has an instance of the line. If that leaves none, the capture is saved first, as when no slot is free.

**Numbers.** In 540 scripted reclaims, 16 restores asked such a host, and none does now. The jobs stood still for 7,586 s in all, against 8,712 s. On real processes, with 11870's fix taken out again, the job that had stood still in 3 of 3 runs was saved and running within 50 s, in one run.

**Cost.** A vain candidate used to get its copy early. Without that, one scripted restore took 212 s instead of 153 s.

**Wrong guess.** That the pool had to be as small as three hosts. There a reclaimed host is mostly rid of its instance once it is lent again, and no scripted reclaim showed the bug.

**Also seen.** On three hosts a trial cannot be saved from its origin, as neither that capture's maker nor the trial's host may be a holder (rule 3). It is adopted with a capture of its own: after 53 s in the scripted pool, against 6 s on four hosts. It runs meanwhile. Why that takes so long was not traced.

**Test.** `tests/site/test_site_stopped_instances.py`.

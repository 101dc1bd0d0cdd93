# 11703: replicas took the uplinks from a rush of new jobs

State: fixed. It cost time, and no answer.

**Found by** the benchmark of a busy controller with 20,000 jobs, where one start in ten took over 27 s. In the real run of that size, a submission of 64 KB took 4 to 10 s.

**Cause.** Replicas may take half of an uplink on average. But two seconds' worth of small first copies set out together, each at full speed, and a grant lies idle while its hosts connect. So the uplink was nearly always booked, and the vault had its floor of 5%.

**Wrong guess.** That first saves were crossing the uplinks. Replicas have the same priority, and listing each transfer's role showed none but them.

**Fix.** Those copies are paced over their two seconds. None begins while more than 50 of the campus's jobs are starting or making their first saves. With 4,000 jobs, the last 1% of starts fell from 7.3 to 2.2 s, in one simulated run each.

**Cost.** After a rush, replicas come later.

**Tests.** Two in `tests/site/test_site_replicas.py`.

# 1170: the first hosts back from a long cut took the others' jobs

State: fixed.

**Found by** independent testing of the core. The servers lost their network for 320 s, and within 3 s of its return 5 of 8 and 8 of 8 healthy jobs were restarted. After 200 s none was. On a campus of three hosts, 100 s was enough.

**Cause.** The first host to speak began a grace period only while the campus still counted as cut off, which lasts 5 minutes and needs four silent hosts.

**Fix.** It also does so whenever no host of the campus was in touch. The rule for when a campus is cut off stays, so a small campus's jobs go elsewhere as soon as before.

**Cost.** When a campus comes back from a long power cut, a job whose runner stays off waits up to 45 s more.

**Test.** The last of `tests/site/test_site_outages.py`.

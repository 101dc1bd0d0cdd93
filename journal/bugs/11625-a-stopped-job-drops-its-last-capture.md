# 11625: a stopped job's last capture was dropped while nothing could be saved

State: fixed. It repeated work, against rule 17.

**Found by** independent testing of the fixes, which saw two cases once each: a job past `max_disk` whose holders were paused, and one at its time limit after an outage. Both were then forced in the scripted pool, where they lost 20 to 49 steps.

**Causes.**

- A capture is given up once it has held its job back for as long as its work took. That time also ran while the controller had no broker, or the holders were paused, though the job could not have gone on from its save either.
- A delta whose base was only on silent holders counted as out of reach, and its epoch was closed at once. A reclaimed job lost its work so too.

**Fix.** That time no longer counts, and a holder that has been silent for under five minutes is awaited.

**Cost.** A hold or a failure can come up to five minutes later. The job is shown as `stranded` or `restoring` meanwhile.

**Tests.** `tests/site/test_site_last_captures.py`.

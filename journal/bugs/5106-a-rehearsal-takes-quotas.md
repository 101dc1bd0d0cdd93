# 5106: A rehearsal took as much of the quotas of pipes and inotify as its job

State: fixed.

**Found by** reading the code, while looking for the kin of 5101.

**Cause.** The kernel counts those by user, and an ordinary user's agent has only one. A job with over half would be declined, and could be refused more meanwhile.

**Fix.** A rehearsal finds each watched file but makes no watch. It restores each pipe, and at once empties it and shrinks it to one page, a sixteenth of the usual.

**Tests.** `tests/snapshot/test_rehearsals_unfelt.py`.

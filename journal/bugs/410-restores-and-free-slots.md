# 410: waiting restores idled hosts that they could not use, and starved on those that they could

State: partly fixed.

**Found by** independent testing of the controller. Three restores that waited for a reclaimed lab with a label kept a new job off three idle hosts. A restore
of four cores waited while one-core jobs took each slot that came free.

**Cause.** The count of openings was free slots less waiting jobs, whatever either suited, and nothing held any particular slot.

**Fix.** A waiting restore or move now earmarks room on the host where it most nearly fits, and only that room is closed to the jobs behind it. One host alone
would not do, as it may have a job that runs for days, so one more is kept each time that the wait doubles. A host whose copies leave too little disk is never
kept. Real bookings were considered, but a more urgent restore could not have overridden them. Two parts are open. No cores are gathered on another campus, and
none for a job in the broker's queue.

**Cost.** Slots stand idle while cores are gathered: at most 11 hosts for a job that has waited a day. `tidepool hosts` shows them as taken.

**Test.** `tests/site/test_site_turns.py`. The open parts are expected failures in `tests/site/test_site_open_bugs.py`.

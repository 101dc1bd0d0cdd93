# 410: waiting restores idled hosts that they could not use, and starved on those that they could

State: fixed.

**Found by** independent testing of the controller. Three restores that waited for a reclaimed lab with a label kept a new job off three idle hosts. A restore
of four cores waited while one-core jobs took each slot that came free.

**Cause.** The count of openings was free slots less waiting jobs, whatever either suited, and nothing held any particular slot.

**Fix.** A waiting restore or move now earmarks room on the host where it most nearly fits, and only that room is closed to the jobs behind it. One host alone
would not do, as it may have a job that runs for days, so one more is kept each time that the wait doubles. A host whose copies leave too little disk is never
kept. Real bookings were considered, but a more urgent restore could not have overridden them.

On another campus, the job's controller asks for the same with `Book(gathers=True)`, a lease. A kept host shows no free slot, so its line names the jobs
for which it has enough (`ready_for`). Overbooking a plain `Book` was considered, but the asker could not have told an accepted one from a lost one.

A job in the broker's queue that fits nowhere is given, at its turn, to a campus that has a free slot on a host that could run it. It stays there as a
*misfit*, and gathers last of all. One misfit for each campus was the first plan: one that waits for days would have starved every other kind, so it is one of
each kind, up to 8. Hiding a misfit's slots was the second: other campuses' restores would have lost them to a new job, so they are shown, as `is_promised`.
The crowded fault simulation then showed a misfit taking a host the moment that it emptied, before a far restore could see it (seeds 2309 and 2609). So a new job
that waits on a campus now leaves a freed slot alone for 4 s. Those count only while other campuses can see it (seed 3183).

**Cost.** Slots stand idle while cores are gathered: at most 11 hosts for a job that has waited a day. `tidepool hosts` shows them as taken, if they are for a restore.
`Book`, `Load` and `HostInfo` have new fields, which older servers ignore.

**Test.** `tests/site/test_site_turns.py`. `tests/site/test_site_misfits.py`.

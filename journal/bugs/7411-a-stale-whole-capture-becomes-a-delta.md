# 7411: saves still waited for a copy that came home

State: fixed.

**Found by** seed 99007658 of the fault simulation ([6407](6407-crowded-seeds-still-fail.md)).

**Cause.** The whole capture of [2781](2781-saves-wait-for-a-copy-coming-home.md) queued for a link and went stale. The one that took its place was a delta, so the new holder fetched its copy across the uplink.

**Fix.** Captures stay whole until that holder's first save, unless one fails.

**Test.** `test_so_they_do_if_the_whole_capture_goes_stale_in_a_queue`. It was not run on real processes.

**Cost.** A whole capture for each that goes stale meanwhile.

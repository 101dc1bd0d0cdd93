# 883: small new jobs took the disk that a restore needed for its copy

State: fixed.

**Found by** independent testing of [410](410-restores-and-free-slots.md). The one suitable host lent 320 MB, and the restore needed 160 MB and 90 MB for its copy. After 180 s, 28 jobs of 20 MB had ended there, and it still waited.

**Cause.** There were two. An earmark chose its host by the disk for job and copy, but kept only the job's. And the booking that follows also held only the job's, so new jobs took the rest while the copy was on its way.

**Fix.** The earmark keeps both. A booking also closes the disk for as much of the copy as the host has not yet reported. A restore's copy no longer counts on disk that is kept for a job ahead of it.

**Wrong turns.** Mending the earmark alone made the first case pass, but only after 17 small jobs had ended. In simulation the restore lost its room once more, and a move off a drained host did so again and again. The booking was then mended only on the job's own campus, and a restore on another still lost its room.

**Cost.** More disk stands idle while a restore waits. `Book` has a new field, which an older controller ignores.

**Test.** `tests/site/test_site_turns.py`, for a lost host and a drained one, on the same campus and on another.

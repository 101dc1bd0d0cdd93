# 402: one capture that was too large ended a job's saving

State: fixed.

**Found by.** Independent testing of copies. A scratch file was there at one safe point, and the job was never saved again, though its
directory shrank to 8 KB.

**Cause.** A runner has one save in flight, and only a capture that queued for a link could be replaced.

**Fix.** One that has had no holders for 10 s, and is older than the job's interval, is named as a draft too. The runner may then capture
again, and the newer capture takes its place. Until then the draft is still saved if room appears, as the next safe point may be hours away.

**Wrong turns.** The first version did nothing for a capture that had already become a draft in a link's queue. The fault simulation had
hidden the bug, as its stores take any later version of a job for a small one.
Snapshots brought it back for minutes. A capture was replaced only after a hundred times its pause, which for one of 500 MB on busy cores was 4.2 s.
A job with `checkpoint_every` now waits that long only for a link.

**Cost.** A job that cannot be saved goes on being captured, at its interval, and its checkpoints' numbers have gaps.

**Test.** `tests/site/test_site_room.py::test_a_job_is_saved_again_once_it_has_shrunk`, and the one after it.

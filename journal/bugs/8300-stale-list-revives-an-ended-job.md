# 8300: after a restore, a stopped controller's list revived a job that had ended

State: fixed, unless no host remembers the end ([5520](5520-restore-reruns-an-ended-job.md)).

**Found by** reading how `listed_until` behaves under a stand-in, and then shown on a real pool. A campus's controller and a holder were killed, and the job succeeded under another campus's controller.
After a restore, with both started again, the job was running once more.

**Cause.** The controller's file still listed the job, and hosts' notes of an end were ignored for any job that was listed.

**Fix.** A host's note counts whatever the lists say.

**Cost.** None was seen. A job that was still running on that pool went on.

**Left.** A stand-in's list still counts only for its own campus, so hosts are the only witnesses of such an end.

**Test.** `test_a_hosts_note_of_an_end_counts_against_a_list_from_before_a_stand_in` in `tests/broker_core/test_core_lost_ends.py`.

# 11700: a move that the leader read late repeated all the work of that time

State: fixed. It cost time, and no answer.

**Found by** `test_a_drain_that_meets_an_outage_keeps_the_work_of_the_outage`, once other changes had altered its course. The job repeated 101 s.

**Cause.** The leader was paused with the move's `Claim` in its socket, and applied it on waking. That closed the epoch of a healthy runner, which had worked on meanwhile.

**Fix.** A move's claim expires after 20 s, by the leader's own clock. After a refusal the job is saved again. A leader of 0.6.0 ignores the new field.

**Cost.** No job moves while the leader is more than 20 s behind.

**Test.** `test_a_move_that_the_leader_reads_late_is_made_again` in `tests/site/test_site_stale_moves.py`.

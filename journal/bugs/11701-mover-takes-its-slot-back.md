# 11701: a moving job took back the slot that it had given up for a restore

State: fixed. It cost time, and no answer.

**Found by** an existing test, when the campus's two work loops became one.

**Cause.** The freed slot is offered in the next round. If the moving job had news too, and came after the restore in this round, it booked the slot again. The restore then waited.

**Fix.** It stays where it is for a second.

**Test.** `test_a_job_that_has_lost_its_host_takes_the_slot_that_was_booked_for_a_move` in `tests/site/test_site_leaving.py`.

# 7402: saves queued for an uplink while a lab at home had room

State: fixed.

**Found by** seed 99000012 of the fault simulation ([6407](6407-crowded-seeds-still-fail.md)).

**Cause.** A far holder is given up if its copy takes longer than one at home. That left out the copies that were to cross first.

**Fix.** A whole copy that has not set out counts the uplink's backlog.

**Test.** `test_first_copies_that_queue_for_an_uplink_turn_to_a_lab_that_has_come_back` in `tests/site/test_site_futile_work.py`. It was not run on real processes.

**Cost.** None known.

# 7400: a booking for results that were not being sent took nine tenths of a link

State: fixed.

**Found by** seeds 98001428, 98002603, 99000225, 99001255 and 99001690 of the fault simulation ([6407](6407-crowded-seeds-still-fail.md)).

**Cause.** A job that is slow to finish gets a booking even if its host has asked for none, as while it packs its results or they are refused for a quota. That has a restore's weight, and dropped a band only each time its grant grew fourfold. Saves had a tenth of the link meanwhile, and so did the job's own.

**Fix.** Once such a booking has outlasted its size, it goes behind all that something waits for, until the host announces an upload.

**Test.** `test_a_booking_for_results_that_are_not_sent_holds_up_no_save` in `tests/site/test_site_futile_work.py`. It was not run on real processes.

**Cost.** Imitated hosts announce no uploads, so their slow ends now compete less with saves.

# 11042: a repeated restore did not wait for a controller, and called its campus's jobs ended

State: fixed.

**Found by** independent testing of procedures, which repeated a restore while it waited for a second controller.

**Cause.** An unfinished review was carried into the next era with the controllers that it had heard, whose lists were of the era before.

**Fix.** Each recovery waits for every controller again, and keeps only where the first review began and what it found lacking.

**Test.** `test_a_repeated_restore_waits_for_every_controller_again` in `tests/broker_core/test_core_lost_ends.py`.

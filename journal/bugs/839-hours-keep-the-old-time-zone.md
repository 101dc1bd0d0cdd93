# 839: `hours` kept the time zone that the agent had started in

State: fixed.

**Found by** independent testing of owners' hours, in a machine whose zone was then changed. A job ran at 19:22 "within 09:00-12:00".

**Cause.** The C library reads the zone once.

**Fix.** The agent has it read again at each look.

**Cost.** None.

**Test.** `test_hours_follow_a_change_of_the_machines_time_zone` in `tests/host/test_host_owners.py`.

# 5407: a job whose snapshots fit nowhere was started over on host after host

State: fixed. Found by independent testing of the fix of 2758.

**Seen.** On hosts that lent 150 to 153 MB, a job of 80 s took three starts and 246 s.

**Cause.** The move asked only for a host that lends one byte more.

**Fix.** It asks for one that lends the job's disk and memory together, where any snapshot fits.

**Cost.** A host between the two is not tried.

**Test.** `tests/site/test_site_second_choices.py::test_it_is_not_started_over_on_a_host_that_has_no_room_either`.

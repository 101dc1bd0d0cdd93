# 4412: the smallest pool ran a job where it could not be saved

State: fixed.

**Found by** independent testing of campuses.

**Cause.** With three hosts in two labs, a job on the lone host has no second lab for its copies. Placement did not look at that.

**Fix.** Such a host is chosen last.

**Test.** `test_no_job_is_put_where_it_cannot_be_saved_while_other_hosts_have_slots`.

**Cost.** None known.

**Limit.** If all others are full, a job still starts there, runs unsaved, and `status` says so.

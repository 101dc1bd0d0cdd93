# 5401: a draft was dropped if a holder had `daily_writes`

State: fixed.

**Found by** independent testing of the core.

**Cause.** A draft is rescued if that is quicker than its work. An owner's limit is modelled as a thin link, to space saves, and was taken for the speed of one save.

**Fix.** `Job.way_to_holders` has only real links. It also times last saves and a move's second save.

**Test.** `test_a_draft_is_saved_though_a_holder_has_a_limit_on_writes`.

**Cost.** None known.

# 1024: an upload that was making way stayed at a trickle when its controller died

State: fixed.

**Found by** reading the fix of [942](942-output-passes-a-labs-budget.md), and shown with a real agent.

**Cause.** An upload keeps its last rate, which is 8 KiB/s while it waits its turn. Only a controller raises it. A job that waits at a safe point for its output stood still meanwhile, though a broker was there.

**Fix.** After 10 s with no controller, an upload goes at least as fast as one that was never answered ([1032](1032-unpaced-uploads-pass-a-labs-budget.md)).

**Cost.** One that had a higher rate falls to that too, since its grant has lapsed.

**Test.** `test_an_upload_that_was_making_way_goes_on_once_no_controller_is_left` in `tests/host/test_upload_rates.py`.

# 867: jobs that could not be saved locked their host out

State: fixed.

**Found by** independent testing of the core, once. After 18 minutes of quick captures with no holders, a host's greeting was refused as too large, and its 24 jobs went back.

**Cause.** A proposal lists a receipt for each upload since the last save, and since the fix of [402](402-one-large-capture-ends-saving.md) an unsaved job is captured again and again.

**Fix.** Beyond 200 receipts a capture waits for a sixteenth of the time that is unsaved, so 30 hours add under 200 more. A greeting of 8 MiB held those of about 50 such jobs, and may now be four times as large: see [117](117-damage-that-stops-a-node.md).

**Weighed.** One receipt for a whole range would end the growth, but a draft that is saved late moves the committed head into the middle of that range.

**Cost.** When holders return after so long, the next capture may be that sixteenth away.

**Test.** Both that use `unsaved_for_30_hours` in `tests/host/test_host_core.py`. One is an expected failure, for larger hosts.

## In 0.5.0

A greeting stays small however many receipts there are. The reports that do not fit follow the welcome (`host/core/greeting.py`). The test is in `tests/host/test_host_core.py`.

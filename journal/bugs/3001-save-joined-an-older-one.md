# 3001: `save` was answered by an older request's snapshot

State: fixed.

**Found by** a second reading of [2990](2990-lost-job-called-saved.md). On simulated links of 1 MiB/s, a second `save` succeeded with 39 and 48 s of earlier work unsaved. An interrupted `save`, or `logs`, leaves such a request in hand.

**Cause.** The broker keeps one request for a job, and a repeat joins it.

**Options.** If a repeat replaced the request or queued another, frequent requests would leave it pending for ever. A number for each request would cure that, but changes the ledger.

**Fix.** The client waits for a pending request before it makes its own. Whatever it then joins is later than the call. A failure during that wait counts as its own. A plain HTTP client must do the same, as the manual says.

**Test.** `tests/client/test_saves.py`.

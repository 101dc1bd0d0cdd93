# 507: the web page left out reasons and warnings, and kept discarded output

State: fixed.

Found by independent testing of the web page.

| What showed | Cause | Fix |
|---|---|---|
| An unsaved job on a dead host read "running" | Its warning took the reason's place | Both are shown |
| The Pool view never showed the pool's warning | It was not read | It heads the view |
| Drained slots counted as free | The broker counted every ready host's | A drained host's idle slots are left out of a campus's `slots`, so also for `tidepool pool` and the metrics |
| The Lab view left out what is wrong with a host | It read only `reason` | It also gives damage, unexpected errors, and that peers cannot dial it, as `tidepool hosts` does |
| Scrolled-back output kept discarded lines | A log that is being read was never updated | It is updated when the epoch, the state or the ledger's era changes |
| The cut split a character | Bytes were decoded from the cut | The rest of a cut character is skipped, and a last one that is incomplete waits |
| `?user=` outlived a sign-out | The address was kept | Its query is dropped |

**Cost.** While something is drained, the pool's view makes one pass over the hosts for that campus.

**Tests.** `tests/web/test_page_tells_the_truth.py`, in Chromium, and `test_a_drained_hosts_idle_slot_is_not_counted`.

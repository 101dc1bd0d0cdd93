# 4405: work in hand was thrown away if the controller was away

State: fixed.

**Found by** independent testing of clients' histories. A draft, or the last checkpoint before a time limit, was dropped, which is hours on a busy pool.

**Cause.** Only the controller's memory and the runner had a draft's proposal, and a rescue saved only what that controller had already taken in hand. Besides, a runner captured nothing while a proposal was unanswered, so an ordinary capture early in the outage kept out the last before the limit.

**Fix.** The ledger keeps the draft's proposal, with one receipt for each stream. A rescue also takes what an ended instance still offers. If an answer has not come halfway from the last call to the limit, the runner captures all the same, proposes that once the earlier one is answered, and reports its end only then.

**Test.** `test_site_planned_stops.py` and `test_core_kept_drafts.py`.

**Cost.** A record with a draft is larger. A capture ahead of its turn is a whole one.

**On the way.** The first fix signed the kept receipts in series 0. That let no lost disk's receipts pass, but once a broker had been given up, every kept draft with output was refused. They now have the series in which they were checked.

The simulation checked rule 10 at each capture. It now checks it at each proposal too, and allows one capture ahead of its turn in the last quarter of a time limit.

# 804: `submit_many` did not outlast a restart of the servers

State: fixed.

Found by an independent record of clients' requests.

**How it showed.** While the ledger waited for its controllers, every spec came back `unavailable` within 3 s, where `submit` waited.

**Cause.** The batch turned that error into each spec's outcome and answered 200, which was then also kept as the change's answer.

**Fix.** It is the whole batch's answer, with status 503, so the client repeats it. There is no cost.

**Test.** `test_a_batch_is_undecided_while_the_ledger_is_in_doubt` in `tests/broker_core/test_core_split_changes.py`.

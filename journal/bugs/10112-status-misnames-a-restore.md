# 10112: `status` and `history` misnamed a restore

State: fixed. It cost time, and no answer.

**Found by** independent testing at the limits.

**Cause.** The words were made from the saved checkpoint, from the host's state alone, and from there being one way for a trial to end.

**Fix.** `status` names the real origin, and says if it is a draft, which is "on one host". `history` says that a host stopped the job in good order if it parked it. A trial is "not needed" only if the runner has kept the job, and is otherwise "discarded", with the reason and its work.

**Test.** `tests/site/test_site_furthest_work.py`: the last two.

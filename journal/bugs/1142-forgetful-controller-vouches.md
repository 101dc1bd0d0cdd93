# 1142: a controller that had lost its withdrawals vouched for a restored ledger

State: fixed.

**Found by** reading the code for others like 1060. On a real pool, a job that was cancelled after the backup then ran again. Revocations are in the same list.

**Cause.** A review takes a controller's list as whole if its stamp is as late as the backup. Three ways gave it such a stamp with an empty list: a host showed it one; `withdrawals.json` was gone and `stamp.json` was not;
or the list could not be read, was written afresh as empty, and the old stamp was read beside it at the next start.

**Fix.** `SiteHello.own_sequence` is that of the last stamp that came with the list, and the review goes by it. No list is written until a broker has sent a stamp, which comes with all that the controller lacks.
The first version of the fix missed the deleted file.

**Cost.** One optional field, which both releases ignore. Controllers of 0.3.0 show no list, and never vouched. Those of f0639de are believed as before, until they are upgraded. If no controller has both its list and a late stamp of its own, the restore needs `broker recover`, which holds unfinished jobs.

**Tests.** `tests/acceptance/test_forgetful_controller.py`, and `test_a_controllers_old_stamp_never_vouches_for_an_emptied_list` in `tests/host/test_unreadable_files.py`.

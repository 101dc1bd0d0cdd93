# 10314: a drain finished though only that lab could resume a held job

State: fixed.

**Found by** independent testing of procedures, with a job that keeps 2,000 files open.

**Cause.** Drains had their own copy of the rule for placing a job, without a snapshot's process limits or the disk that its data takes. `doctor`'s list of labs had a third, with only the platform.

**Fix.** All go by `Offer.could_run`.

**Test.** The last of `tests/broker_core/test_core_stranded_by_drains.py`.

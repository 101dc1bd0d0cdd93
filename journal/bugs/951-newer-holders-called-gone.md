# 951: after a restore, copies on hosts that joined since the backup were called gone

State: fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** With such holders off, the job was held with "Every copy is gone. Submit it again", though it resumed when they returned.

**Cause.** The controller gave back the save with its holders' names, and `broker/core/sites.py` dropped those that the ledger did not know.

**Fix.** The controller also gives each holder's campus and lab, and the ledger takes those hosts back as it does one that calls. A name that was revoked stays out.

**Weighed.** Keeping unknown names in the record would break every reader that looks a holder up. Logging hosts' enrolments, as for 950, would push cancellations out of the log of 4,000.

**Cost.** Some 100 more bytes for each saved job in a controller's hello and in its `saves.json`.

**Test.** `test_holders_that_joined_since_the_backup_are_waited_for_unless_they_were_revoked` in `tests/broker_core/test_core_absent_holders.py`.

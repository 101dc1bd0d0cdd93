# 10307: in mid-upgrade an accepted dataset was lost

State: fixed.

**Found by** independent testing of upgrades. A broker of 0.5.1 rebooted, and a dataset was accepted meanwhile. That broker led again, and dropped the dataset's files with a job.

**Cause.** The check knew only the brokers that this leader had heard.

**Fix.** The ledger has the level that every broker is known to understand (`core/old_brokers.py`). It rises once all have been heard at a higher one, and falls when one answers with a lower. A ledger without the row is at 0.5's.
A follower remembers what it has heard, so the old leader need not answer when it is upgraded last. A level after 0.6.0 guards what that release cannot read.

**Rejected.** A row for each broker: one that has joined and not yet started would stop datasets in a pool that was never old.

**Cost.** After an upgrade from 0.6.0, datasets, edits and the like are refused while a broker is off that no upgraded one has heard.

**Tests.** `test_nothing_new_enters_the_ledger_while_an_old_broker_may_lead` and the next, in `tests/broker_core/test_core_steering.py`.

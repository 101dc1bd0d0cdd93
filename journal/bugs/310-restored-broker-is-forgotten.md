# 310: controllers never found a restored broker that had been replaced

State: fixed.

**Found by** independent testing of the operator's tools. The second part came from a reading of the code.

**How it showed.** A backup was taken on a broker that was later replaced. Restored at its own address, it waited for ever for the controllers.

**Cause.** A controller kept only the latest list of brokers, and the one that it joined through.

**Fix.** It also keeps the last 32 former addresses, and dials them while it has no leader.

**The second part.** A restore retired only the brokers that its backup knew. If brokers that joined later were left running, against step 1 of the manual, the restored one adopted their roster and went over to their cluster. Now a restore writes its time into `pool.json`, which brokers that join afterwards inherit. Reports carry it, and brokers that differ in it refuse each other. The ones left running stay a pool of their own until they are stopped.

**Cost.** A controller without a leader dials some dead addresses. `pool.json` and brokers' reports have a new field.

**Tests.** `tests/site/test_known_brokers.py`, and `tests/server/test_brokers_from_before_a_restore.py`.

# 310: controllers never found a restored broker that had been replaced

State: partly fixed.

**Found by** independent testing of the operator's tools. The second part came from a reading of the code.

**How it showed.** A backup was taken on a broker that was later replaced. Restored at its own address, it waited for ever for the controllers.

**Cause.** A controller kept only the latest list of brokers, and the one that it joined through.

**Fix.** It also keeps the last 32 former addresses, and dials them while it has no leader.

**Still open.** A restore retires only the brokers that its backup knows. If brokers that joined later are left running, against step 1 of the manual, the restored one adopts their roster and goes over to their cluster. No fix was tried. Rosters would need to carry the ledger's era.

**Cost.** A controller without a leader dials some dead addresses.

**Tests.** `tests/site/test_known_brokers.py`, and an expected failure in `tests/server/test_ledger_open_bugs.py`.

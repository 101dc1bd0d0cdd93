# 11041: a broker of 0.5.1 joined an upgraded pool, wrote plain backups and deleted a dataset

State: fixed.

**Found by** independent testing of upgrades, which replaced a broker with a machine that had the old package.

**Cause.** New rows were kept out while an old broker was there, but nothing kept an old broker out.

**Fix.** A join says its [level](10307-absent-old-broker-drops-a-dataset.md), and a broker below the ledger's is refused. 0.5.1 and 0.6.0 both say nothing, so they are told apart only once they run. Neither can join after the last broker of 0.6.0 has been upgraded.

**Test.** The last of `tests/broker_core/test_core_steering.py`.

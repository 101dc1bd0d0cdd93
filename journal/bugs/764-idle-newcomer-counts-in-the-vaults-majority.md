# 764: a broker that had joined etcd and did not run could stop every save

State: fixed.

**Found by** independent testing of the fix of 309.

**How it showed.** A fourth broker joined and was not started, and one of the three died. Jobs were admitted, but none that printed could save or end.

**Cause.** The vault needed a majority of the roster, 3 of 4, while etcd needed 2 of 3.

**Fix.** The roster marks a broker that joins a ledger in etcd as a newcomer, until the leader sees it vote. Newcomers are sent every write and count for none. One votes only when its vault is filled (313).

**Test.** The last of `tests/server/test_changing_brokers.py`.

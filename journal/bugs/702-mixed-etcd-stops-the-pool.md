# 702: brokers with etcd 3.4 and 3.5 together stop the pool

State: open.

**Found by** independent testing of the operator's tools, with 3.4.23 and 3.5.16.

**How it shows.** A lone broker with 3.5 is joined by two with 3.4, or the one with 3.5 founds the cluster after a power cut. The others never join, and the pool stays down. No data was seen lost.

**Cause.** Each generation is founded by one member. A cluster with only 3.5 members takes that version and refuses 3.4. The founder is chosen by its disk alone, and brokers' reports carry no version of etcd.

**No fix was tried.** The broker with the oldest etcd must found, from records that the furthest disk sends it, and the last such member's removal needs a new generation.

**Test.** An expected failure in `tests/server/test_ledger_open_bugs.py`. It has only one etcd, so it fakes the version and checks who founds.

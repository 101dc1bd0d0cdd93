# 702: brokers with etcd 3.4 and 3.5 together stopped the pool

State: fixed.

**Found by** independent testing of the operator's tools, with 3.4.23 and 3.5.16.

**How it showed.** A lone broker with 3.5 was joined by two with 3.4, or the one with 3.5 founded the cluster after a power cut. The others never joined, and the pool stayed down. And the only broker with 3.4 could not return once its member had been removed.

**Cause.** A cluster takes the lowest version among its members, never goes back, and refuses anything older. Each generation is founded by one member, which was chosen by its disk alone.

**Fix.** The furthest disk still gives the records, but the seat with the oldest etcd founds the cluster, and fetches them (`replication/handover.py`). A broker that finds the running cluster too new takes a seat and says so, and the others stop for a cold start.

**Why only seats may found.** Every seat must have answered before anybody decides, so all name the same founder. With any broker that answers, two views could each found the same generation.

**Old brokers.** One of an earlier release founds from its own disk whatever the others have. So nobody takes over from it, or asks for a cold start while it has a seat. The broker that is left out names both versions in its state.

**Cost.** Admitting an older etcd takes a cold start, which waits for that broker too if it dies in those seconds. The ledger crosses the network once more. Brokers' reports have three new fields, and there is a route, `/peers/ledger`.

**Tests.** `tests/server/test_mixed_etcd.py`, where only the printed version differs. All three cases were also run with real 3.4.23 and 3.5.16.

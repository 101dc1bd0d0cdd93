# 922: a pool that was down to one or two brokers lacked what its size promises

State: partly fixed. That the second of two goes on alone is [not promised](../../docs/guarantees.md#what-is-not-promised).

**Found by** independent testing of the operator's procedures. A move leaves the ledger in etcd for good. One flipped bit then lost the whole ledger, `recover` did nothing after a wipe, and with a second broker added the pool stopped whenever that one did.

**Fix, of the spare** (`replication/sole.py`). While the leader is the only voter, each write goes first to SQLite in the member's folder. A cold start takes whichever has the later write. The spare is scrubbed, is filled only from
verified records, and goes when a second broker votes, since a stale one would pass for a disk with one seat.

**Fix, of the wipe.** The only broker, with no member on its disk, founds an empty ledger on `recover`, and writes `admin.toml`. A witness then halts it, as it would a wiped SQLite broker, and a second `recover` goes on.

**Wrong turn,** found by independent testing of this fix. A joining broker could lead through the only voter's member, after a restart or pause of that broker. It then counted itself as a voter, so the spare was deleted and uploads needed both. A broker that has never voted no longer leads.

**Cost.** Two more syncs in each commit of such a pool, and a new term when it shrinks to one.

**Two brokers on etcd stopped when either did.** Two ways were worked through, and at first neither was built:
- Going back to SQLite. `replicated` only ever becomes true, in every release's merging of rosters, and that is what keeps an old first broker from leading. It would need an epoch that all releases respect.
- Letting the first give up a silent second by itself. Its disk does have every acknowledged write. But the two must never disagree on which is first, and no fact that both keep says so: members have no date of joining,
  and older releases drop unknown fields of the roster. The vault's majority and backups would have to follow too.

**The second argument was wrong.** Both keep their names, which never change. So the first by name gives up a dead partner by itself, and makes a cold start, if those two are the whole roster and all of etcd's members, and if it has seen the ledger open since its member started.
The vault follows ([1092](1092-saves-wait-for-a-broker-given-up.md)). The second never does so, as neither can tell a death from a partition. That is what two brokers on SQLite offer. Review of this fix found [2450](2450-second-broker-reuses-ids.md).

**Tests.** `tests/server/test_pools_that_shrank.py`. Removing only the member's log was tried as a fault: etcd then starts from its database alone, and reports nothing.

## Attempt

The second was made to give up a paused first, as it would if it went on by itself. It then denied a job that the first had acknowledged while the second was away. Nothing on its disk shows that it has been left behind.

The expected failure for what is left is in `tests/server/test_pools_that_shrank.py`.

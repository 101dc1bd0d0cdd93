# 11610: a broker that came back from a power cut stopped the others' writes

State: fixed. It was [seen and not traced](11213-seen-and-never-traced.md) at first.

**Found by** `python -m drills.run drills/scenarios/promises-servers.toml --nat 0.33 --seed 620574`. Each time that the powered-off leader returned, writes stopped for about 3 s, and the leader could lose its term. A return after a kill cost nothing.

**Cause,** from etcd 3.4.23's own log. A returning broker first removes its last member. To apply that, etcd's leader waits for its streams to that member to stop, and sends no heartbeats meanwhile.
A power cut closes no connection, so one stream was stuck in a write to a full socket. That ends after etcd's 5 s, or when a retransmission reaches the machine and is refused.

**Fix** (`_removal_would_stall` in `replication/keeper.py`). The broker waits until those streams are gone, for 15 s at most. etcd's metrics show that: its heartbeats to the member then fail one by one.

| Option | Verdict |
|---|---|
| A shorter timeout for etcd's writes | 3.4 has no such setting. |
| A fixed wait after each start | It would slow every restart and upgrade. |
| More patience in the leader | It would keep the term, and writes would still stop. |

**Cost.** In that drill the broker voted 6.1 and 11.8 s after its start, against 5.1 and 5.8 with the stall, and no term was lost. Until it votes, the pool needs both of the others. After a quick restart the look takes 0.2 s.
A firewall that drops packets for a closed port makes a quick restart wait the whole 15 s. The others remove a silent member themselves only after minutes, when its streams have long been closed.

**Tests.** `tests/server/test_returning_member.py`. Only the drill shows the stall, as it needs a network that can lose power.

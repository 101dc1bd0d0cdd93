# The ledger

Figures are from one shared 32-core machine on loopback, where a sync takes 0.2 to 0.3 ms. They are short runs, so gaps
under 30% are noise. [old-disks.md](old-disks.md) covers what happens when a member restarts.

## Which store, and which client
The pool needs a replicated compare-and-set, and we write no consensus. etcd is packaged by Debian and fails over in one
or two seconds. A lone broker should need nothing installed, so SQLite sits behind the same interface and the same tests.

| Transactions a second, three members | 1 put | 1 put, 32 writers | 1,000 puts | Read 200,000 | TLS |
|---|---|---|---|---|---|
| JSON gateway, mutual TLS, etcd 3.4.23 | 535 | 3,536 | 18 | 2.7 s | Yes |
| The same, 3.5.16 | 788 | 6,420 | 34 | 1.7 s | Yes |
| aetcd 1.0.0 | 650 | 3,947 | 53 | 1.3 s | No |
| etcd-client-py 0.5.1 | 510 | 656 | 65 | 0.9 s | No |
| SQLite, one copy | 4,692 | | 141 | 0.22 s | |

The gRPC clients are faster on batches, but neither does TLS. So we wrote a thin client for the gateway.

## Who leads
- *A lease* is the usual answer. On 3.4 a paused etcd leader that woke revoked a lease that was being renewed, in 2 of 9
  trials, and every election restarts each lease's time.
- *Follow etcd's own leader* needs no heartbeat, but cannot see a broker that hangs while its member lives.
- *A compared term* was chosen. Each write compares the term and a count, so a repeat finds that it was applied and a late
  copy does nothing. The leader rewrites a key five times a second, as a hint only. A follower takes over after 1.5 s
  without a change, and only after 0.7 s of prompt reads in a row, so neither an election nor its own pause looks like a death.

With no deadline, a write sent just after its member was paused hung for 7 s. One short deadline would starve a slow disk.
So the client asks the next member after 0.25 s and leaves the first attempt open, which the count makes safe.

With the leader killed or paused under load, submissions stopped for 1.5 to 4.0 s in twenty trials. With 50,000 jobs in the
ledger the range was 2.8 to 7.5 s, because the new leader reads everything first: 100,000 records took 1.7 s to read and
1.0 s to build. Pages of 2,000 took 2.6 s, so a page now grows to 10,000 records or 4 MiB. Followers could keep a copy warm
with a watch, which would remove the read. That is not built: [packing dormant jobs](control-plane-scale.md#a-new-leaders-start)
shortened it instead.

## Two brokers stay on SQLite
Two etcd members stop when either does, which is worse than one broker. So the ledger moves only when a third is running.

## Speed
The aim was 1,000 submissions a second from one client and 3,000 from many. On the busy machine SQLite gave 305 to 380 and
1,900 to 2,300. We guessed that the hop to SQLite's thread was the cost. Committing on the event loop gave 306 to 393 and
2,360 to 2,540, which does not pay for letting a slow disk stall heartbeats. One client that only reads gets 700 a second,
so most of the time goes on HTTP, TLS and waking processes. etcd gave 75 and 870 to 980: each commit is two writes, and a
request may be forwarded. An array is one record, so a sweep does not meet these limits.

A second look timed the ledger alone, with the variants taking turns so that the machine's noise fell on all of them.

| One small commit | Median | Verdict |
|---|---|---|
| SQLite on its thread | 0.37 to 0.42 ms | Kept |
| The same, with the loop blocking up to 1 ms for the thread | 0.38 to 0.40 ms | No gain |
| An exclusive lock, or a shorter log | 0.33, 0.34 ms | Too little, and the first shuts a backup out |
| On the event loop | 0.20 to 0.25 ms | So the hop is a cost after all, but a stalled disk would still stall heartbeats |
| etcd, through a member that follows | 5.2 ms | |
| Through the member that leads | 4.3 ms | Built, by moving etcd's lead to the leading broker, and taken out again |
| The same with `GOMAXPROCS` 1, 2 or 4, or `GOGC` 400 | 3.9 to 4.4 ms | Too little to starve a catch-up for |
| The seal alone, as a transaction or a bare put | 1.6, 1.5 ms | No gain |

So even with no seal, one client could not pass about 400 a second on etcd, and the target of 1,000 needs another store. We kept
the seal. Under load the next write now serves as it, so a busy leader makes one write a commit, and an answer waits for three
writes where it waited for four. Neither change showed in `waits submissions` on a loaded machine.
Moving etcd's lead did show in failovers: each death of the leading broker then included an election, and submissions stopped for
2.7 s where they had for 1.7. The 5 s matters more, so it went.
Leaving it to chance was not enough. At 4,000 hosts the two leads fell together in one rehearsal and probably the other: the term was taken after 2.2 and 2.6 s
and not 1.5, and the slowest save took 5.3 and 5.03 s. So the lead is now moved *away* from the leading broker, and every write pays for the extra hop.

[A third look](cost-of-a-call.md) tried other clients, and let a run of quick commits stay on the loop.

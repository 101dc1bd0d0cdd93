# Scaling the control plane

## The problem
The aim is 20,000 hosts, 10,000 running jobs and a million queued, with no server above 70% of a core and a failover in 5 s.
Real servers were loaded with imitated hosts (`drills/bench/emulated.py`) and profiled with py-spy. Figures here are from
single runs on a busy machine unless they say otherwise. docs/performance.md has the current ones.

## A new leader's start
With a million separate submissions, building the core took 12 to 15 s and 1.4 GB, after reading etcd at about 3 s for each
100,000 records. Finished jobs cost the same way: after 90,000, a failover took 7.3 s and the leader had grown by 102 MiB.

| Option | Verdict |
|---|---|
| Followers keep a warm core | Not built. It needs a second path into every index, and a cold start stays slow. |
| Leave finished jobs in the ledger, and read on demand | Not built. The core does no I/O, and "absent" means "removed" to the vault, so one missed case deletes output. |
| Pack 64 dormant jobs into one record, with a summary | Built. Packing and unpacking are one write each, so there is no crash case. |

A million submissions became 15,721 records and 51 MB. The core builds in 2.0 s and 340 MiB, and the whole failover takes 4.2 s.
After 90,000 finished jobs it takes 2.8 s, and the leader has grown by 47 MiB: less, but not nothing.
A test runs the same random steps on a pool that packs and one that does not, and compares all that users are told.

The price is that the summary must repeat every index. A second kind of upload was added to submissions and not to the summary,
and a new leader would have dropped it from the vault. There is a test for that now.

## A campus of 7,000 hosts
The first such run collapsed at its first wave of saves, and the profile showed 72% of the controller's time in probing ports.
Our reading: the wave delayed beats by 2 s, the hosts reconnected, each reconnection brought up to three probes, and each probe
searched for a free port among thousands left lingering. Three changes went in together, so their shares are not known:

- Reports wait in one queue and are taken 100 to a turn of the loop. Beats go past it.
- A probe reserves no port and ends with a reset.
- While 20 hosts connect within one check, silence counts for nothing. Before that, storms among 4,000 hosts started 23 to 541
  healthy jobs on trial; the one run since started none. A controller's death had stopped saves for up to 9 s and started up to
  165, of which one took over.

The next run came through that wave, with 7,056 connections made in all. What remained was heartbeats:

| Change | Biggest controller |
|---|---|
| None, 1,400 hosts | 24% of a core |
| Beats answered in batches, no timer for a small write, fewer collections | 21% |
| The same with 7,000 hosts, quiet machine | 80% |
| Only every second beat of a busy host is answered, quiet machine | 66%, though with 199 saves a second against 240 |

The last costs up to a second in noticing a silent controller. Still open: all 7,000 must shake hands again when their controller
dies, which takes 22 s. Idle connections to a standby would avoid that, and are not built.

## Wrong guesses
- *Sending a request's head and body together will speed a lone client up.* 838 to 980 a second before, 910 to 998 after, with no
  less CPU in the broker. It was taken out again.
- *Telling every controller of each host's free disk will be a bottleneck.* A host reports only a change of a twentieth. Reading the
  directory was 3% of a controller's time while 1,000 jobs a second came and went. It was left alone.
- *One process can imitate 4,000 hosts.* In steady state it can. After a pause of the servers it spent all its time in its own
  handshakes and never came back, which looked like the product's failure. Hosts are now spread over many processes.
- *A handshake's cost is its cryptography.* That is about 0.3 ms of the 6 ms that each end took with OpenSSL 3.0.

## Smaller things
- A follower names the leader in each answer that it passes on, and clients move there.
- `logs`, `history` and `fetch` ask about eight of an array's jobs at once. For 300 jobs they went from 3.1, 1.6 and 10.5 s to
  1.3, 0.7 and 4.9 s.

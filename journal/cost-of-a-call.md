# What a call to the leader costs

In the hour at 4,000 hosts the leader's one core was the limit, and a lone client missed 1,000 submissions a second. This follows
[the ledger](ledger.md#speed) and [the client](client.md). Runs are real, on loopback, on a 32-core VM at a load of 30 to 80, where one
commit's figures varied threefold from minute to minute. So variants ran side by side, each in its own pool. Old is 4dd07d3.

## Three brokers
We guessed that speaking JSON to etcd through aiohttp was most of the leader's time. Under the hour's mix, 350 reads and 90 writes a
second, it was 32% of the profile, and with 48 clients 16%: a busier leader makes larger groups. The rest is serving HTTP, and is flat.

| One put, three members, load 10 | Through a follower | Through etcd's leader | Our CPU |
|---|---|---|---|
| Our gateway client | 4.1 ms | 3.7 ms | 0.9 to 1.0 ms |
| Bare aiohttp | 4.2 | 3.4 | 0.8 |
| `http.client` | 3.8 | 3.1 | 0.6, but it needs a thread |
| gRPC by grpcio | 3.7 | 2.8 | 1.2 to 1.3, half of it off the loop |
| gRPC by pyqwest | 3.4 | 2.6 | 1.0 to 1.1, two thirds off the loop |

No library makes a call cheap, and the best would bring 17 MB and protobuf for a third of the wait. So we make fewer calls.

| Change | Result | |
|---|---|---|
| A confirmation serves as the seal of the write before it, and the first attempt runs in the caller's task | With 50 ms added to each turn of the loop, a submission takes 1.02 s, from 1.23. No less CPU. | Kept |
| The roster is confirmed only when it differs | Ten writes fewer a second. An idle leader uses 6% of a core, from 8. | Kept |
| Wait 30 ms before every commit | The leader at 36%, from 50, but a call takes 70 ms, from 15 | No |
| Callers who overlap wait for each other, for 15 ms at most | The leader at 30 and 33%, from 35 and 40. etcd's leader at 31 and 34%, from 49 and 61. A call takes 8 ms longer, and a lone caller's no longer. | Kept |
| `GOMAXPROCS` of 1, 2 or 4 | etcd's leader at 38, 45 and 55%, from 49 to 53 | No: a catch-up needs the cores |

The first try at waiting saved two points, and was dropped. It forgot its callers at every empty commit, and we had measured only the
broker. It came back when a benchmark showed etcd itself at 86% of a core.

**The seal stays.** Without it a cold start loses the last write ([old disks](old-disks.md)).

- *Answer first, and keep the last write in a file on the leader.* A power cut that spoilt the leader's disk would lose it, and one
  bad disk is just what rule 15 allows.
- *Keep it on two brokers.* That is replication of our own.
- *Send the seal without waiting.* A member can record that a write was committed only after it was.
- *Read a disk's uncommitted entries too.* That needs etcd's private format, and its terms to compare disks by.

None was built. One write through the quickest client above is 2.6 ms, so none could pass 300 a second or so. The lone client is as it was,
138 to 163 a second on a quiet machine, and HTCondor is faster.

### Where an etcd write's time goes
We suspected a timer: a batch interval, or Nagle. None showed. Three members with our settings, a bare `http.client`, and 600 of each request, taking turns
on a Zen 5 VM at a load of 31 (e513536). etcd's metrics gave one sync of its log for each write, of 0.7 ms under that load, and a commit of its database about every 30 writes.

| Median, ms | Over TLS | Over a Unix socket, with no TLS |
|---|---|---|
| A write through a follower, as now | 2.7 | 2.2 |
| Through etcd's leader | 2.1 | 1.7 |
| A read of the member's own copy, which is the gateway alone | 0.6 to 0.8 | 0.3 |

So the gateway is a quarter of a write, the forward a fifth, and the rest is Raft with its syncs. The best of five more series was 1.3 ms, with both shortcuts and 0.3 ms syncs.
Two such writes allow under 400 a second. We then patched each shortcut into a copy of the product, on a quiet Zen 3 VM, and waited for etcd's lead to move away.

| Submissions a second, three rounds | One client | 48 clients |
|---|---|---|
| As it is | 150, 105, 152 | 2,372, 1,738, 2,006 |
| Ask etcd's leader, wherever it is | 160, 134, 121 | 2,258, 2,197, 2,006 |
| A Unix socket to the broker's own member | 172, 116, 122 | 2,122, 1,812, 1,908 |
| `GOMAXPROCS=2` and `GOGC=400` | 166, 108, 119 | 2,541, 1,910, 2,228 |

None stood out from the noise, and none was kept. The first would also put the gateway's work on the busiest member, and the second opens a way into the ledger that needs no certificate.

## One broker
**The lone client's "18% fewer" than the baseline was very likely noise.** The two commits make the same system calls, 40.7 for each
submission in the broker and 10 in the client. Under callgrind the broker runs 932,000 instructions for one at the baseline and 957,000 at
486d5ac. Three later quiet runs of the release gave 815 to 917 a second, where the baseline had given 845 to 928. We had suspected
the allocator, over TLS's 256 KiB buffers, but there is one page fault in ten submissions.

- A read confirms its term in memory, since the folder's lock leaves no rival. One client's reads rose from about 700 a second to 1,200.
- A request's head and body go in one write. This had been dropped twice as noise, and its own share is still unknown.
- A small commit runs on the loop, if the last took under 1 ms and began within 5 ms. That had been refused because a stalled disk
  would stall heartbeats. Now only a stall in such a run can, for one commit, and the pool takes it as a pause of the broker.

| Quiet, taking turns | Old | f5b11c5 |
|---|---|---|
| One client, a second | 917, 815, 824 | 1,048, 827, 927 |
| 48 clients | 2,776, 2,499, 2,647 | 3,071, 2,514, 2,919 |

Making every commit on the loop saved a tenth of the CPU with 48 clients, and gained little, since the loop then idles through each sync.
One `INSERT` for all rows saved 0 to 6%. Neither was kept.

A later look with `perf` and `strace` found nothing to cut. With one client, half of the broker's CPU is the interpreter, spread
thinly, a quarter is the kernel, and 7% SQLite. A submission is one read, one write, two to five pages and one `fdatasync`. What moves the figures is the processor: one quiet
run on a Zen 5 VM (e513536) made 2,058 a second from one client and 8,835 from 48. With three brokers it made 296, and 4,095 at a p99 of 39 ms.

## A new leader
- A leader whose port refuses connections is given 0.5 s of silence, not 1.5. That helps after a crash or a restart, and not after a power cut.
- Only a volume's first job stands in the queue, since its turn unpacks the rest. With a million separate jobs the core is built in 1.3 s
  of CPU and 230 MiB, from 2.1 s and 321.

| Gap in submissions, 300,000 separate jobs, s | Old | New |
|---|---|---|
| Leader killed | 2.8, 3.1, 3.2, 3.3, 3.4, 3.6 | 1.5, 1.5, 1.6, 1.6, 1.9, 4.2 |
| Leader paused | 2.4, 2.4, 2.5, 2.6, 2.7, 2.8 | 2.3, 2.3, 2.4, 2.4, 2.5, 3.0 |

In an earlier pair of runs, at a load of 82, the worst pauses cost 10.7 and 15.6 s, one in each. That was not traced.

Reading the ledger takes 0.5 s for 14,000 records and 1.0 to 1.4 s for a million jobs, mostly in etcd's JSON. A follower could read during the
silence, but would then burden etcd just when it may be slow. That was not built.

## Short commands
`status` took 0.15 s on one machine and 0.28 on another. Speed was not the only difference: uv writes no bytecode, and with
`PYTHONDONTWRITEBYTECODE` set each command compiled its imports. That cost 50 ms or more, which an installation by pip never paid. The
scripts now compile. Loading with the collector off, and without `json` and `difflib`, saved another 2 to 7%. Leaving by `os._exit` saved nothing.

Python with click, msgspec, `http.client` and `tomllib` is 70% of what is left. Python with only `ssl` and `json` took 0.07 s, so even a
client with its own HTTP and options would not match HTCondor's 0.04 s.

Measured again in CPU time, 25 times each on the Zen 5 VM under load, `status JOB` takes 94 ms. Python takes 11, `ssl`, msgspec and `tomllib` 37 more, `http.client` 11, click 5,
our modules 15, and the work itself 15, over half of it connecting. click looks like 29 ms under `-X importtime` only because it is the first to ask for
`inspect` and `typing`. So a path around click for the common commands is no remedy: the same call through the bare client took 85 ms.

## Finished jobs
Nothing changed. A job can be read, and its key is honoured, until its owner removes it, and the core answers both with no I/O. So it keeps
[200 to 350 bytes](control-plane-scale.md#what-a-finished-job-leaves-behind), or 17 to 30 MiB for a month of the reference pool. Packed
indexes might halve that. Ending it needs reads of the ledger on demand, where one missed case deletes output, or an expiry that nobody asked for.

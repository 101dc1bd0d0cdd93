# Four times the saves and ends through the vault

**Problem.** A pool of 6,000 jobs needs 400 saves with output and 40 ends a second, with no process above 70% of a core. After the servers pause for 40 s,
every job must save within 5 s. 0.3.0 was full at 90 and 8, and after a pause with only 2,000 jobs the last one saved after 28 s.

**Outcome.** The load is carried, and every job is read back about a second after it exits. The followers' vaults meet the 70%. **The leader's two processes miss it,**
because they alone serve readers. After the pause the vaults are done in 3 s, but **the last save comes at 6 s.** [The manual](figures-before-0.5.0.md#job-turnover) has the table.

## The benchmark

`drills.bench.traffic` now reads each ended job as the hour's client does: it follows the output, reads it again, and fetches over a new connection.
Three things were changed that lighten it, for old and new alike. New jobs share their inputs in arrays of 20, as in the hour (`--array 1` gives the old load).
Copies of checkpoints take milliseconds, or the links' budgets set the rate of saves. And a job's past 65 segments are written straight into the packs, since uploading them took minutes.
Asked for 400 saves a second it makes about 365, probably because a job's interval begins after its last save, and a quarter of the jobs are being replaced.

`experiments.vault_alone` has the same load on three vaults and nothing else, and can put back each design that lost.

## The roofline

CPU on one vault, measured in a loop on a virtual machine whose syncs are dear. Under load, with cold caches, each costs up to twice as much.

| Step | CPU | At the target, on each vault |
|---|--:|--:|
| Verify a segment; append it to its pack | 0.009 ms; 0.010 ms | 1% |
| Sync one pack; sync one log for ten segments | 0.38 to 0.55 ms; 0.4 ms | 15 to 22%; 1 to 2% |
| Keep 200 kB as a file, with its syncs | 1.6 ms | 6% |
| An HTTPS request, at either end (from the totals under load) | 0.5 to 1 ms | A host's: 200 a second, so 10 to 20% |
| A handshake ([measured before](control-plane-scale.md#handshakes)) | 3 to 6 ms | For 1,300 hosts at once, 4 to 8 s |

So the bytes are nothing, and the floor is about 25% while hosts send their own requests. For each save, 0.3.0 made four requests and three syncs, and for each job's results about twenty requests.

## What each change gains by itself

`experiments.vault_alone --seconds 8 --without CHANGE`, one run each on a quiet machine, with all the other changes in place. Runs of one design differ by several points.

| | Leader's vault | Followers' | A save's upload, median | An end's |
|---|--:|--:|--:|--:|
| Everything | 47% | 30 to 33% | 0.083 s | 0.17 s |
| Without batches of questions and copies (so no shared sync either) | 95% | 81 to 87% | 0.87 s | 1.16 s |
| Without the log: each pack is synced | 68% | 51 to 52% | 0.073 s | 0.16 s |
| Without small results in one request | 56% | 38 to 42% | 0.16 s | 0.60 s |
| Without reading short output in one pass | 57% | 40 to 41% | 0.089 s | 0.18 s |
| Without keeping the threads on one core | 68% | 39 to 40% | 0.088 s | 0.19 s |

One pass should not touch the followers, so about eight points of that row are noise. Collection in one pass, the cache of inputs, and catching up in bulk were not measured alone.

- **Batches** go over plain HTTP requests, at most one in 80 ms once a burst of ten is used up. That makes their cost constant, and keeps the old handling of dead
  connections. A broker of 0.3.0 refuses a batch, and is then asked item by item. The price is about 0.1 s for each upload under load, for which no job waits but at its end.
  That price was also paid by **each part of a transfer** that asks for one at a time, as a host does for its inputs: 12 parts a second, whatever their size. A question that has come eight times, at most half a second apart, now goes alone.
  A job with 400 MB of `data` that packs to a tenth then started in 1.9 s, against 8.1, and with random bytes in 6.8 s, against 8.2 (`drills.bench.remote_data`, one run each). Keeping the leader's answer for a second would cost less, but a revoked host could go on reading.
- **The log** is only read after a crash, so readers, scrubbing and backups are as they were. A write for one job alone skips it, as it would spare no sync.
  A test found that a job could print what looks like a record, which a torn write would then have replayed into another user's folder. Each record now repeats its file's random name.
- **One core.** The vault used 96% of a core and held the interpreter's lock for half of the time. The rest went in waking threads on other cores, at every system call.
  Pinned by hand, the whole benchmark's vaults went from 96, 85 and 73% to 80, 57 and 51%, and exit to read back from 16 s to 0.8 s.
  A fixed core might be a crowded one, so the kernel chooses again each second.

## After the pause: the pings were the load

A host whose request takes half a second pings its broker, and then the others. Each ping was a new TLS connection, so a slow vault got a handshake from every host, and stayed slow.
With batches alone, a starved run spent 37% of the vaults' CPU in libcrypto.

| Step, 4,000 jobs | Last output in the vault | Last save |
|---|--:|--:|
| 0.3.0, with only 2,000 jobs | 28 s | 28 s |
| Batches, the log, pings without TLS, and one connection for a host's small uploads | 8.3 s | 9.1 s |
| A host that found all brokers silent gives its own 4 s to wake; dead pings are not answered, and live ones get a fixed answer | 2.6 s | 6.4 s |
| The same on one core, on a machine that was a fifth slower | 3.0 s | 6.0 s |

We had thought that cheap pings would be enough. But brokers that wake together do not answer together, so hosts left for whichever was first, with a handshake each.
What remains is not the vault's: on waking, the biggest controller is at 72 to 90% of a core.

## With real agents

Twelve real agents on four shared cores, one run each, with 48 jobs that print and save as often as they can and 60 short ones. Every output and result was right. The cores held the load far below the target.

| | Saves; ends a second | Vaults |
|---|---|--:|
| 0.3.0 | 20; 2.4 | 13 to 17% |
| Now | 26; 2.4 | 8 to 10% |

At 2f1968f the history checker passed `promises-vaults` (seed 84738), `-servers` (147270) and `-rot` (954411).
`drills.upgrade --old 21a54f8 --brokers 3` passed twice. With the hosts first, an order that the manual forbids and the drill no longer offers, it **failed** its one run, at 4c6b66d: a job on an upgraded host
captured a checkpoint, with its output already in the vault, and made no save in the next 220 s. That happens every time: a runner now reports its capture as `in_memory`,
which a controller of 0.3.0 does not read. `status` warns that nothing is saved. In the manual's order no new host meets an old controller.

A host first chose the single request by size alone, while the vault also counts parts. A long sparse file has a part of its own, so a job with one among small results
was held as `too_large`, every time. It looked like a hang under load, since its test waited for the job's end. Both sides now ask `fits_one_request`.

## Real power cuts, and a second reader

`drills.power_cuts` shuts each broker's file system down without a flush, under 20 users whose jobs print and save every second. With the log's replay taken out,
it lost acknowledged output at an early cut, so it can fail. The rows are its runs while it was being written, each with a last cut of all brokers.

| Brokers | Faults | Finished jobs | Result |
|---|---|--:|---|
| One, ext4 | 6 cuts | 120 | Right |
| Three, ext4 | 2 cuts of all, 3 of the leader, 2 wipes, 6 pauses | 311 | Right |
| One, ext4 | 3 cuts, each with a start on a full disk | 63 | **Output was called lost** |
| The same, once mended | 6 | 158 | Right |
| Three, XFS | 3 cuts of all, 3 backups (2 with a cut of the leader), a wipe | 129 | Right |
| Three, ext4 | One of each of the drill's four faults | 88 | Right |

- **A full disk put off the replay** until the log was next emptied, up to a minute after there was room. Meanwhile a read said to restore a backup. A read that misses now
  tries the replay itself, and fails as `unavailable` if it cannot.
- **A new file of the log was appended to after its first sync had failed,** though the kernel takes such pages for written. It is now deleted. This was found by reading.
- **The ledger's cold files were copied like any blob.** But without one no broker can lead, and a wiped broker votes long before its vault is full. They now go first.
  Holding back its vote was considered. That copies them no sooner, and would let a full vault cost the quorum.
  A pool that lacked one also said only that it had no leader, and had etcd checked. It now names the file.

## Not built, or dropped

| Option | Why |
|---|---|
| Output through the controller's connection | It would spare the hosts' requests, 10 to 20%, and their connections. But controllers are as near their limit as vaults are, and hosts of 0.3.0 need the old way anyway. |
| A websocket between vaults | A frame is cheaper than a request, but with batches only about 65 a second are left. It needs its own way to notice a dead peer. |
| Remembering the leader's grant | A stale instance could go on writing. A question in a batch costs next to nothing. |
| One `syncfs` for a batch | It waits for every other writer on that disk. |
| No upload for a job that leaves no files | Built. On one broker, a job that does nothing cost it 22 to 26 ms with offers, 13 to 17 ms with one request, and 9 ms with none. But `results` would be null, and `fetch` would make no folder. |
| Reading and appending on the loop, with no threads | A slow disk would then stop the pings, and at 15 s the broker. |

**The leader's floor.** Readers cost its vault about 15 points, and its campus's larger share of the hosts about 10. Untried: keep a stream that was just followed, so that reading it again is free;
serve readers from a third process, which needs no lock since blobs prove themselves; and spare `fetch` its second handshake.

## The plumbing stays

A second port would remove the handover of sockets. But every deployed firewall and address list has one, and hosts of 0.3.0 dial it. The relay of downloads cannot go while users' programs, and `curl`,
reach `/vault` unmarked on that port, and output must pass the leader's core anyway. A proxy in its place would parse each request twice. The pickled calls are 130 lines, checked by mypy,
and typed messages would repeat some twenty signatures. What did go: one of the two calls in a small fetch, and the hosts' adaptive ping deadlines.

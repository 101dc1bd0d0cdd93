# Damaged, copied and restored ledgers

## The problem
A record of clients under faults showed that 0.3.0 believed whatever its disks said. One flipped bit in one etcd member ran
`pay-9000` for `pay-1000`. A folder from before the pool grew led alone and acknowledged jobs that were then lost. A restore
undid cancellations. etcd checks its log but not its database, and SQLite checks only its log, which it cuts short in silence.

## Damage
| Option | Verdict |
|---|---|
| A checksum in each value | Misses a record that vanishes or returns, and 0.3.0 could not read it |
| etcd's own corruption check | Raises an alarm that stops the cluster, and does nothing for SQLite or a cold start |
| **One sum of all records' hashes, rewritten by each write** | Chosen. It is one more record, which 0.3.0 ignores |

A term of 0.3.0 leaves the sum stale, so checked terms have longer ids, and a ledger whose last term is an unchecked one is taken as found.

The sum is not enough, in three ways.
- **A member judges each guard by its own disk.** With a bit flipped in the guard's key it refuses every later write, and keeps an old
  ledger that matches its sum. So members compare those keys, and a new leader needs a second member to confirm what it read.
  A new term overwrites the guards, so damage that no write has met by then is gone without a warning. A leader paused for 4 s showed that in 4 runs of 4, with all three members alike afterwards.
- **A damaged frame in SQLite's log drops every later commit,** leaving a consistent ledger. The broker notes its last stamp in a file, unsynced.
- **A lone broker has nothing to mend from,** and restoring a backup for one bit loses more than the bit did. So its file holds each record twice.

Median milliseconds a SQLite commit, three runs each, on a 32-core VM at a load of about 50, so only roughly:

| Records a commit | Plain | With the sum | And the second copy |
|--:|--:|--:|--:|
| 2 | 0.86 to 1.08 | 0.52 to 0.62 | 0.55 to 0.81 |
| 101 | 5.5 to 6.8 | 5.2 to 6.1 | 6.6 to 9.9 |

The sum is lost in the noise. For 36,000 records of 72 MB, verifying takes 0.2 s at each failover, and comparing the copies 0.4 s at a lone broker's start.

## Old folders
When every other node is down or old too, nothing in a folder's contents shows that it is stale.
- *Merge the stale branch's jobs later.* Needs ids and upload numbers that never collide, so long random ones for everybody. Not built.
- *Wait for a controller's stamp.* Kept, for new jobs after any start from disk. It fails if the controller's folder is as old.
- *Notice that the folder was copied,* by a file's inode and time of birth. Kept: it needs no witness. A snapshot of a whole disk escapes it.

**A wrong guess:** that refusing clients was enough. The stale leader heard the newer list of brokers, announced its own with a higher
version, and so told the real brokers that they were revoked. A doubted ledger now announces nothing, and one that lacks a listed broker halts.

**A snapshot of whole disks** needs a witness that was not in it. Controllers were not enough: one that is as old vouched at once, before its hosts
had called, and a ledger from before any controller had joined needed nobody. Now a controller that has met no host must bring hosts, and nobody
vouches by absence. Clients carry a stamp too, since an idle pool's hosts hear of no queued job. If every witness is off or as old, nothing can tell.

**Timeouts were the remaining hole.** The ledger was believed 1.5 s after any one controller and 3 s after any one host, and an idle host knew of no write at all.
- *Wait for every enrolled node.* One retired desktop would block every restart.
- *Wait for those that were in touch.* Chosen. For each campus the ledger keeps its controller and a count of hosts, changed only when it moves by a tenth and never
  while in doubt. All those controllers must answer, and more than half of the hosts. Hosts get the latest stamp on a heartbeat's answer, once a minute at most.
  A failover reads no disk, so it waits for nobody. The price: if a power cut leaves most desktops off, new jobs wait for them or for `broker recover`.

Tried on local pools with one job, timing the first submission once the nodes had been started. Saves went on in every case, without waiting.

| After | One broker | Three |
|---|---|---|
| The broker's restart, or its upgrade from 0.3.0 | 0.6 s | |
| A cold start of everything | 0.3 s | 0.4 s |
| 40 s without any server | 3.5 s | 5.6 s |
| A cold start with three hosts of eight, or without one controller | Until `broker recover`, or `revoke` | Until `revoke` |

In the last row `brokers` said that all were ready, and `pool` and the metrics said nothing. They now warn. A smaller quorum of hosts was considered: no quorum
is a proof, since hosts acknowledge no write, but waiting costs only time.

**A wrong guess:** that a controller which has met a host is a survivor. It may have met one old host of this very ledger, so the ledger remembers who restarted.

**Clients' stamps then let a rehearsed restore halt the live pool:** one command sent to each was enough. A recovered broker with no controller now
gives clients no stamp. A stamp from a later recovery looks the same whether that was a rehearsal or this ledger is from before a real one, so only its
client is refused. That client still loses no job, and any controller or host still halts the pool.

**Accepting a copy** at first only skipped ids. A host that called three seconds later then halted the pool again, and meanwhile epochs could be
reused. It is now a whole recovery. It does not wait for controllers, which give back a lost withdrawal whenever they come.

A controller that has the pool's certificate, and is not in the ledger, also proves a lost write and halts the pool. After a recovery it is enrolled again, as is each such host.

## Restores
Controllers keep the last 4,000 cancellations and revocations, sealed and numbered, and a recovered ledger repeats them before it serves
anyone. Holding every job instead is the fallback, for when no controller has them all.
A controller vouches for its list only up to the last stamp that came with it, and not for one that a host showed it. A client's stamp ends with the number of the last entry, so an administrator's tells a restored pool if it lacks that one.

Running jobs used to be held, since the checkpoints that a backup names are long deleted. Hosts had later ones, but three things were missing: proof that such a
copy was ever committed, whether it is of the job's end (resuming that would run the program on its own results), and the output that it covers.

| Option | Verdict |
|---|---|
| Holders keep the checkpoint that the last backup names | Doubles their disks' load, and after a nightly backup loses half a day of each job |
| The controller picks the highest copy that it sees | A host could forge one, and a manifest does not say that it is an end |
| Hosts keep the output too | A runner has only its own instance's, so it needs the checkpoint's whole machinery a second time |
| **Each save has a MAC, and its holders keep it** | Chosen. It goes into a file that a host rewrites at that moment anyway |

The broker takes such a save back until the job has committed something new. So nothing waits for a holder: a job that starts from an older state meanwhile is stopped
like a trial. The same rule keeps holders from deleting those copies. It serves arrays' jobs that had not even started at the backup.

Output that went with the vault cannot be made again, because a job need not be deterministic. The record lists it as a gap, and a read there fails with the
offset to go on from. **Marking it as lost at once would have been wrong:** after a halt the vault usually has it, and the collector would have deleted it. So
a gap only says that it may be missing, and each read finds out.

**A save that is given back need not descend from the ledger's.** After an older backup has been restored and run, and then a newer one, the two have different output.
With the vault salvaged, a reader got one history up to the gap and the other after it, in silence. A read at a gap's edge now walks the chain, and calls the gap lost unless its ends join.

## Usage
**Tried and dropped:** store the rates, and let a new leader extrapolate by wall time. It wrote less, but overcharged in 14 of 300 simulated
runs, by up to 90 s a job at each failover, when a clock was fast. Now the unstored totals are one record, written every second while jobs run.

## Disks
Quotas may add up to more than the disk. A fixed share for each user wastes a disk that one user has alone, so a user may hold four times what is
still free, as switches share buffers. A member that cannot be read for lack of room must never count as an empty disk, so the broker waits.

The `rot` scenario's failure with seed 6001 was the scenario's: uploads share parts by hard links, differently on each broker, so it had
damaged all three copies of one. With a scenario that follows inodes, that seed passes.

# The vault's own process, and its packs

[The hour](the-hour.md) failed twice because the leading broker's one core served the ledger, every upload and every read of output.
Four limits had been added to protect it, one overload at a time. Each saved the pool and moved the collapse to someone else.

## What it cost

No local benchmark had loaded the vault, so the first step was one that does (`drills.bench.traffic`). At the hour's rates it showed the
same collapse at 4dd07d3: 5.1 of 8 ends a second, and a `status` of 0.37 s. The leader used 121% of a core, **but held the interpreter's
lock only 52% of the time.** The rest was system calls, and handing the lock between threads. A segment of 600 bytes cost each broker 3 ms.

Each save made a file: a temporary name, a rename and two syncs. Each read of a job's output opened every one of its files twice. A thread gives
up the lock at each call, and waits for a busy loop to return it. That is why two reading threads starved at only eight jobs a second.

## Where the vault runs

| Option | Why not, or why |
|---|---|
| Small output in the ledger, with its save | Rule 2 puts output in the vault first, and it would all cross the leader. |
| Redirect readers to a follower | It leaves uploads and hosts' handshakes on the leader's loop. |
| Several equal front processes that call the core | Controllers' websockets would queue in a front behind the crowd. |
| A second port | Every firewall and address list would change, and older hosts would still need the first. |
| A vault in each process, on one disk | No relay is needed, but two processes would append to a file and each know half of the missed writes. |
| **A child that is handed marked connections** | Chosen. One port and one owner of the disk. |

A host or a vault offers an ALPN name, which is in the clear in its first packet. The broker peeks at it, and passes the socket on before
any TLS. The mark is only a hint, because the routes are written once, against "a vault, here or there". So a user or an older host gets the same
answers through calls over a socket pair. The child is forked before the loop starts, since a fresh interpreter would cost each start 0.4 s.

## How small blobs are kept

| Option | Why not, or why |
|---|---|
| Join a job's segments later | A segment's name covers the head before it, so joining changes names that the ledger holds. |
| SQLite | One file for every job, so one writer, and a damaged page is everyone's. |
| One log for the whole vault | One sync would serve many saves, but deleting a job would need compaction. |
| **One append-only file for each job** | Chosen. One sync a save, one read a stream, and deleting is still removing a folder. |

## Figures

Emulated hosts and real brokers on a quiet machine, at the hour's rates, one run each. Medians, and p99 in brackets.

| | 4dd07d3 | f5b11c5 |
|---|---|---|
| Of 200 polls and 8 ends a second | 65 and 4.6 | All |
| `status` | 0.49 s (1.05) | 0.012 s (0.033) |
| From a job's exit to `succeeded` | 8.4 s (22) | 0.28 s (0.60) |
| `logs`; `fetch` | 0.88 s; 2.9 s | 0.033 s; 0.054 s |

The benchmark's saves came in waves in the first run and were staggered in the second. With waves, the new code's exit to `succeeded` was 0.83 s (6.7).
Its vaults use 69 to 90% of a core at these rates, so there is little in hand. But a vault that is full now delays only uploads and reads.

Batching the requests between vaults was designed and not built. On real machines the largest single item in a vault's profile was the pack's sync,
and in the benchmark the lock was held only half of the time. So fewer requests promised little.

## What was wrong at first

| Guess | What showed it | Now |
|---|---|---|
| Questions for the leader may pass through its vault, which spares its core the HTTP. | Pausing that child alone stopped every save for up to 20 s. | They go straight to the core. The slowest save took 2.6 s. |
| An upload that finds no leader in 2 s should try another broker. | An election takes 3 s. 250 uploads hopped between the followers, and took 2.4 s to drain. | They wait 4 s where they are, and drained in 0.5 s. |
| Scrubbing should rewrite a damaged pack without its damage. | A read error that passes would have cost a lone broker good records. And one bad sector made a whole pack unreadable. | Damage is stepped over, and stays until the job is over and all that it needs is there. |
| A record that fails its checksum is simply absent, so the scrub needs no change. | The test of scrubbing failed: what has no name cannot be fetched. | The scrub asks the others for their lists of that shelf. |
| A pack needs repair only when its damage has grown. | A drill rotted one record twice. The trim between had removed the first damage, so the second looked like it, and stayed. | The scrub also notes how many blobs its repair left, and repairs again if there are fewer. |
| A peer is level until a write to it fails. | A paused vault lacked four jobs' output while all said that none lagged. | A write that is 1.5 s old counts too. |
| A host leaves a dead broker when another answers. | With all three off, none did. Its broker came back, answered pings, and had never heard of the request. | A ping gives the uptime. |

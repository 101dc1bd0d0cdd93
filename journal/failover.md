# Five seconds after a machine dies

## The problem

After a broker and a controller die together, every job is to save again within 5 s. [Four drills missed that](checking-0.4.md#runs) on machines with
no idle CPU, by 0.1 to 3.5 s, and nobody knew why. We laid every node's log beside the saves that `status` showed.

## Where the seconds went

Four parties each had to notice a silence, and each began only when the one before had finished.

| Step | Before, s | Change | After, s |
|---|--:|---|--:|
| A follower leads | 1.7 to 2.0 | None | 1.7 to 1.8 |
| Controllers give the old leader up, and then dial | until 2.3 to 3.2 | They dial after three missed beats, and wait at the followers | 0.03 more |
| The leader waits for the last controller | 1.0 more | Half that, since the living are now all there at once. Its tick and a commit come on top. | 0.7 to 1.0 more |
| Hosts miss their controller, and try the others at random | until 2.4 to 3.4, or 1.2 after the appointment | Every campus has a deputy, which calls them | 0.06 for all |
| A job whose last save just got in captures again, and finds its vault dead | 1.5 more | After a change of controller, the next request pings at once | 1.0 more |

The slowest job was always the last kind. Its save had committed in the moment before the fault, so it had no order for the next.

Deputies were only for campuses of 256 hosts, and hosts took a minute to connect to one. `promises-large-campus` takes a controller 9 s after its deputy
returned, which fits its 8.5 s, though that run left us no logs. Hosts now connect at 50 a second. A small campus waits for the call for only a second or two, and still has every beat answered,
so it loses little if the deputy is dead too.

| `promises-machines`, seed 51, on four busy cores | The slowest save after each power-off, s | After each kill |
|---|---|---|
| Before | **5.0**, 4.9, 3.7, 4.8, **5.1** | 3.9, 3.1 |
| After | 3.4, 4.5, 3.4, 4.0, 3.0 | 2.7, 2.5 |

The changes were measured together. The first table has each one's own step, from those two runs' logs.

Later, each once on a fresh seed, on four shared cores:

| Drill | The slowest save, s | Verdict |
|---|--:|---|
| `promises-machines`, twice | 3.7; 3.8 | Held |
| `promises-vaults` | 2.3 | Held |
| `promises-large-campus` | 3.9 | Held |
| `promises-frozen` | **6.3** and **5.1** after the leader's pauses | **Failed Progress.** The leader and the controllers were back after 2.0 s. The rest is below. |
| `promises-cold` | | **Failed Progress.** A job that never looks at `TIDEPOOL_DUE` was started again as one that had, 8 s after the drill copied its host's folder. Reading a link stamps it as a look does. |
| `peak-servers` | **5.6** | The campus was handed over after 4.0 s. That fits a late tick of the leader's, which gives the last controller 2 s more, but no log says so. On a quiet machine it took 2.5 to 3.7 s, nine times of nine. |

## What is not a failover

`promises-frozen` asks for 40 saves a second. On four shared cores its jobs saved every 3 to 5 s with no fault at all, and it failed with 7.6 s after the pause of a controller that **served no campus**.
That is the CPU that a small save takes on three hosts, and no timeout bears on it. On two cores `promises-machines` could not even start a broker again in 4 s, and lost its quorum.

A save of 16 KB took 140 ms of CPU on its three hosts. Keeping an agent's threads on one core changed nothing. A sixth was TLS handshakes, and those were in P-384, which the machine's
OpenSSL prefers. Diallers now ask for P-256, the curve of the pool's keys: a handshake takes 3.4 ms in place of 10.4, both ends together. The rest is spread thinly over a new connection and a
new thread for every hop, and was left.

So 273 agents on eight shared cores took 8.5 s after their controller was killed, and 9.9 s after the servers' pause, when all 380 jobs fell due at once. That is about the CPU of those saves. Real hosts bring
their own. Their controller took 12% of a core, and 32% at most. With 1,400 imitated hosts and 80 saves a second it took 47%, 73% for five seconds when 280 fell silent, and 98% for five after a pause.
Two thirds of that is reading and writing sockets. Sleeping 5 ms in each turn of its loop, to gather more at once, took it from 43% to 37%, within the noise.

## A silent host

Simulated: 248 hosts three quarters full, with the hour's jobs and links, and about 235 power-offs. The target is 5 s at p99.

| Seconds until running again | Median | p95 | p99 | Had to fetch |
|---|--:|--:|--:|--:|
| As it is | 3.0 | 4.9 | 6.2 | 38% |
| Twice as many jobs count on each free slot, down to a twentieth of slots free | 3.1 | 5.6 | 6.5 | 41% |
| That, also behind busy links | 3.0 | 4.9 | 6.1 | 30% |
| No draft or save in flight is rescued first | 3.0 | 5.2 | 6.5 | 42% |

**None reaches it,** so none was kept. Noticing takes up to 3.2 s, and a host's link needs 1.3 s for a copy. The free slots are in the few large labs, whose links cannot carry a copy of every job.
A host that goes while the servers are paused, or its campus is cut off, waits for that to end, since nothing starts without the ledger. No design gives 12 s there.

## When a server gives way

- A busy leader falls silent only if one piece of work blocks it for 3 s, so load alone causes no failover.
- If a controller hears none of a campus's hosts while they call on another for 20 s, the other gets that campus for an hour.

## Options not taken

| Option | Why not |
|---|---|
| Shorter silences | They are what a starved machine passes by accident. Nothing above shortens one, but for the wait for a controller that has had a second to dial. |
| A late tick gives the last controller 1 s, and not 2 | The tests of a lagging leader then move a healthy campus. |
| Every host pings its vault when its controller changes | A thousand handshakes on the two brokers that are left, while one of them loads the ledger |
| The new leader knocks at the missing controller's port | It saves half a second after a power cut, and nothing after a pause. |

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

The last costs up to a second in noticing a silent controller.

## Handshakes
When the controller of 7,000 hosts died, saves took 13 s and the last host 22 s. After a 40 s pause of all servers, 20,000 hosts
were not all back when the run ended. Both are the same cost: 3 to 6 ms for each handshake, and most hosts made several,
as they tried controllers at random.

| Option | Verdict |
|---|---|
| Resume TLS sessions | Not built. Python cannot share ticket keys between processes, so it does nothing for a dead controller. |
| Runners and holders dial first | Not built by itself. Half the hosts run a job and most others hold one, so it spares few. |
| Keep a silent connection while looking for another | Built. A host sends no more beats on it, or a waking controller would read 40 from each. |
| An idle connection to a deputy controller, on which the host says hello when it likes | Not built. The host learns of a death before the deputy does, would be turned away, and lose the connection. |
| The same, but the deputy calls | Built. It also paces the hellos, calls runners and holders first, and works for a planned move. |

The successor used to be the controller with the fewest campuses and then the first name, which gave the biggest campus to the
second biggest's. It now goes by hosts.

Keeping connections was not enough. With 8,000 hosts, the first try at the pause still saw 41,354 hellos over 64 s, and 68
needless starts. The log showed why: each controller's timer for the broker ran out as it woke, all six left, and the broker gave each
one's campus to the next to leave. Controllers now count silence in their own beats, and a broker that finds it was paused waits
2 s for those that leave. The same trial then saw 32 hellos, saves after 1.0 s, and no needless start. The controller's death
went from 10,687 hellos and 8.1 s, with half the deputy connections lost to that shuffle, to 2,918 and 2.4 s for 2,800 hosts.

The price is a second connection for every host, and so about twice the controllers' memory. The chaos pools model the kept
connection but are too small for deputies, which have tests of their own and the emulated runs.

The redial of a silent controller, which runs beside the search, used to ignore the successor that it named. An ordinary failover loses
nothing by that: the redial begins only once another controller has answered, and that one is asked again within a second. It matters
when the other's roster is stale and the successor is new to the host, which then had only the brokers to ask. The name is now kept.

## A crowded broker's slow turns
With 4,000 real agents, a frozen leader's controllers were back only after 5.5 s. Later, with no fault, a follower deposed the busy
leader, and a healthy controller lost its campus. A survivor had logged "another term has begun", so we guessed that the first
claimant was pre-empted while it loaded. We now read it as the loser of the one comparison, which costs nothing and has its own words.

Putting 300 questions a second to three local brokers reproduced nothing: 2.4 s before the changes below, and 2.5 after the first
of them. Adding a fixed delay to each turn of the brokers' loops reproduced both. A request to etcd takes five or six turns.

| Leader paused, 14,000 records, 30 ms a turn, five trials | Loading | Controller back |
|---|---|---|
| Before | 1.5 to 2.3 s | 4.9 to 6.6 s |
| Prompt reads counted in time, not seven of them; a follower holds a dial or a question for 1 s; one commit admits a controller | 1.4 to 1.6 s | 4.5 to 4.9 s |
| With a larger read buffer (taken out) | 1.3 to 1.5 s | 4.0 to 5.2 s |
| With the ledger read on a thread of its own | 0.6 to 0.9 s | 3.7 to 4.9 s |

| The leader's turns slowed for 25 s, three campuses | 0.3 s a turn | 0.6 s | 0.9 s |
|---|---|---|---|
| Before | 8 new terms | 7 | |
| Beats that do not wait for the last one's answer (taken out) | None | 6 | |
| Beats on a thread of their own, while the loop has turned within 3 s | | None | None, but the controllers left |

The price is that a leader whose loop hangs is replaced 3 s later. A controller now leaves a slow dial open for 10 s beside the next,
and a leader whose ticks are late waits up to 10 s for a controller before it moves the campus, even for a dead one.
None of this has been run with thousands of real agents, and the leader's CPU and memory are as they were.

## Thousands of starts at once
Giving a campus of 7,000 hosts 3,500 one-moment jobs, on a loaded machine, stopped all starts after the first 500. The controller was at
99%, making attempts and discarding them. We guessed that answers waited unread while their timers rang, so campuses now act only
once the waiting reports have been read. Starts then went on, but at a few a second. The real cause was the 1.5 s that a host
has to answer: with 12 s, 9,000 jobs finished in 20 s. The wait now grows after each late answer, and they take about 30 s.

## What a finished job leaves behind
We blamed the volumes for the leader's 47 MiB. `tracemalloc` on the core showed 440 bytes a job, of which 260 were invitations to
read inputs, kept until 100,000 newer ones came. They now go with the job. The real leader then grew just as fast as before,
550 bytes a job: `mallinfo2` showed the heap 48 MiB larger with 6 more in use. A `malloc_trim` every 5 s brought it to
4 MiB for each 22,500 jobs, from 11 to 16.

What is left is real: 25 to 140 bytes of compressed rows, and 90 (in an array) to 210 of indexes. Moving the rows to a scratch file
would put I/O in the core to save half of 16 MiB a month, so it was not built.

etcd grew by 80 MiB for each 22,500 jobs. Its metrics showed only 7,565 keys, but fewer than 10,000 entries applied, so it still
had every write in its log. That is bounded by a count of writes, which are large only in such a rush.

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
  1.3, 0.7 and 4.9 s. `fetch` then still made four requests a job, and the broker spent 2.4 s of its 2.9 on them. Small results
  now come in one answer, and skip the synced spool. Timing 56 calls found `history ARRAY` the worst by far, at 2.0 s for 1,680
  jobs, so histories come a page at a time.

## Beside the baseline, on a busy machine
`python -m drills.bench.waits` at 6c2872b and at the tag [`baseline`](baseline.md), taking turns three times at a load of 59 to 73. Only `history` and `fetch` differ by more
than the noise.

| Measure | `baseline` | 6c2872b |
|---|---|---|
| Submissions a second from one client, 1 broker | 173, 174, 188 | 207, 189, 226 |
| The same, 3 brokers | 74, 70, 92 | 57, 91, 68 |
| From 48 clients, 1 broker | 1,128, 2,842, 3,943 | 2,474, 3,496, 3,296 |
| The same, 3 brokers | 1,252, 1,012, 1,179 | 1,071, 1,549, 1,583 |
| `submit --array 100000` | 0.16, 0.21, 0.15 s | 0.18, 0.13, 0.16 s |
| `status` with 1,000,000 queued | 0.16, 0.18, 0.13 s | 0.20, 0.15, 0.15 s |
| `sweep`: `logs` of an array of 300 | 0.7, 1.0, 0.5 s | 1.1, 0.8, 0.8 s |
| Its `history` | 0.54, 0.56, 0.41 s | 0.20, 0.28, 0.17 s |
| Its `fetch` | 3.6, 4.3, 3.4 s | 1.3, 1.3, 1.3 s |

## Beside the baseline, on a quiet machine
`python -m drills.bench.waits submissions arrays sweep start` at 486d5ac and at the tag [`baseline`](baseline.md), taking turns
three times, quiet. Times are each run's median, except those of `sweep`, which are single. A change is named only where the ranges do not overlap.

| Measure | `baseline` | 486d5ac | Change | Target |
|---|---|---|---|---|
| Submissions a second from one client, 1 broker | 845, 912, 928 | 746, 739, 790 | **18% fewer** | 1,000: **miss** |
| The same, 3 brokers | 126, 156, 149 | 142, 180, 163 | | 1,000: **miss** |
| From 48 clients, 1 broker | 2,359, 2,918, 2,864 | 2,413, 2,342, 2,813 | | 3,000: **miss** |
| Their p99, ms | 33, 26, 30 | 31, 32, 29 | | 50 |
| From 48 clients, 3 brokers | 1,570, 1,880, 1,572 | 1,906, 2,110, 2,100 | 34% more | 3,000: **miss** |
| Their p99, ms | 55, 52, 53 | 54, 57, 53 | | 50: **miss** |
| `submit_many`, 1 broker | 12,912, 19,502, 17,043 | 15,074, 17,235, 20,607 | | |
| The same, 3 brokers | 4,298, 4,616, 4,086 | 3,769, 4,634, 4,621 | | |
| Submit to running, 1 broker, ms | 69, 65, 62 (197) | 60, 64, 61 (119) | | 250 |
| The same, 3 brokers | 86, 80, 79 (313) | 77, 82, 76 (326) | | 250 |
| `submit --array 100000`, s | 0.33, 0.29, 0.33 (0.40) | 0.27, 0.27, 0.26 (0.36) | 18% shorter | 0.5 |
| `status` with 1,000,000 queued, s | 0.294, 0.297, 0.250 (0.43) | 0.241, 0.251, 0.254 (0.30) | | 0.25: **missed twice** |
| The same for one array | 0.346, 0.253, 0.263 (0.37) | 0.244, 0.294, 0.239 (0.33) | | |
| The same for one of its jobs | 0.327, 0.266, 0.261 (0.35) | 0.254, 0.253, 0.252 (0.35) | 5% shorter | |
| `sweep`: `logs` of an array of 300, s | 1.02, 0.83, 0.98 | 0.93, 0.88, 1.06 | | |
| Its `history` | 0.66, 0.52, 0.51 | 0.27, 0.25, 0.25 | 52% shorter | |
| Its `fetch` | 3.99, 3.50, 3.51 | 1.39, 1.42, 1.59 | 60% shorter | |

The "18% fewer" was very likely noise: six later runs of 4dd07d3 made 752 to 917 a second. The whole commands were slow at both commits because
Python had no bytecode there, and compiled the package at every start. With bytecode they take half as long.

## Beside 0.2.0
`python -m drills.bench.waits start submissions arrays kill` at 4dd07d3, taking turns with [0544401](runs-up-to-0.3.0.md#beside-htcondor-real).
The first three rounds were on a VM whose cores waited 60 to 410 s a run for their host. So we ran three more, and there they waited about a second at most.

| 0.2.0 | Quiet | Starved | 0544401 against it, quiet |
|---|---|---|---|
| Submissions a second from one client, 1 broker | 592, 699, 658 | 898, 736, 596 | 44% more |
| The same, 3 brokers | 114, 160, 109 | 62, 128, 86 | |
| From 48 clients, 1 broker | 2,036, 2,240, 2,078 | 2,017, 2,303, 2,165 | 20% more |
| The same, 3 brokers | 1,830, 1,852, 1,771 | 1,133, 1,798, 1,484 | |
| Submit to running, 1 broker, ms | 56, 67, 69 | 57, 65, 84 | **12 ms longer** |
| The same, 3 brokers | 83, 86, 86 | 75, 92, 108 | **8 ms longer** |
| `submit --array 100000`, s | 0.15, 0.14, 0.15 | 0.28, 0.20, 0.21 | |
| `status`, s | 0.18, 0.13, 0.14 | 0.23, 0.18, 0.20 | |
| Killed agent to running again, s | 0.34, 0.28, 0.32 | 0.66, 0.38, 0.35 | **0.02 s longer**, but the ranges overlap |
| Silent host to running again, s | | 3.1, 3.0, 2.6 | |
| Leader killed, gap in submissions, s | | 2.2, 2.1, 2.4 | Half as long, starved |

The gains for one broker are less sure than they look. In three earlier rounds 0.2.0 made 752 to 882 and 2,071 to 2,808 a second, and 0bfccf3 882 to 942 and
2,418 to 2,656. The longer start showed there too, and is probably [what process 1 now compiles](outside-signals.md).

## Every call, with a long past
At 469cb6c, with 4,000 hosts and a load of 22, after `month`. `calls` then times 56 commands, API calls and client methods, for a user with 6,300 finished jobs. 36 took 0.25 s or less. The slowest
were `logs` of an array of 2,369 (0.77 s), `status --all` (0.71 s), `status --tasks --json` (0.63 s) and `history` of that array (0.52 s).
With 200 hosts and a short past, all took 0.28 s or less (1a11ec6, load 28).

On the biggest campus alone (`--hosts 20000 --campuses 1` with a shorter warm-up, 15a69b8, load 40), the user's 9,700 jobs finished in
about 30 s, and no call took over 0.52 s. Earlier commits stalled there.

Those 56 left out ten methods and most of the commands that change something, so the trial now fails if a method goes untimed. Of the calls added, only
backups and `submit_many` took over a third of a second because of their size. [The record of the runs](runs-up-to-0.3.0.md#every-command-and-call-emulated) has the figures.

Three runs with 20,000 hosts at 63299f5 did not get as far as the calls' figures. Enrolment took 84 to 179 s, and the VM's cores waited 1,060 to 4,640 s for their host, beside
8,100 to 9,400 s of CPU. We feared a regression. But 7,000 hosts on one controller passed, and then 20,000 at 0544401, both on a faster VM. That makes starvation
the likely cause and does not prove it: the older commit was not run on the starved VM, and the servers' logs were not kept.

## Loading the vault
`drills.bench.traffic` has to give each ending job a half-hour's output in a run of minutes. More segments with each save would have multiplied the
uploads sixfold, so those jobs upload their past first, and end at a common signal. Users keep to the clock, or a slow pool would lighten its own load.

- *Equal intervals make a steady rate.* They did not: 2,000 jobs that start together save in waves. An upload's median was 2.4 s with waves, and 0.05 s
  with uneven intervals. The first saves are still a wave, so a short warm-up (`--segments 20`) gives worse figures than a long one.
- *A slow run is the product's.* Perhaps not. One of three final runs fell behind while its vaults used *less* CPU than in the others, and the VM's cores
  waited for their host. It is reported all the same, since there is so little in hand that a slower machine would do the same.
- etcd's own leader used 76 to 86% of a core. `GOMAXPROCS=2` brought it to 61% in one run; [sharing commits](cost-of-a-call.md) brought it under 50%, and was kept instead.

# Sharing an uplink with the vault

**Problem.** No link may pass its budget in any 10 s. With 4,000 real agents, uplinks reached 188 to 201%, which is all that the line carries.
Controllers booked checkpoints at both ends, but the vault's traffic only at the host's.

**Outcome.** The vaults pace themselves by what checkpoints leave, at both campuses ([the manual](../docs/scheduling.md#the-vaults-share-of-an-uplink)).
The same rehearsal then peaked at 87%. One overrun is left: [etcd's catch-up](#what-is-left).

## Where the bytes were

The simulator had blamed inputs that leave a broker's campus. The real record showed the first broker's way out at 201% and the other two
brokers' ways in at 150 to 160%, while the three campuses without a broker reached 65% at most. So it was mostly the copies between brokers,
which the simulator left out. Its own 182% was partly a fault of its own: compiled, `is` between tuples is always false, so it
sent even a campus's traffic with its own broker over the uplink. With another seed, the old product's first hours gave 164% with that fault, and 147% without.

`drills/scenarios/uplinks.toml` shows the overrun on 60 hosts in two minutes.

## Options

| Option | Why not, or why |
|---|---|
| The broker's controller books each download and copy | A round trip through the leader before every start, and copies and catching up belong to no job. Not built. |
| A fixed half of the uplink for the vault | The simplest. But it halves an upload, and a restore between campuses, on a link that is otherwise idle. Not built. |
| A window of 10 s, with bytes counted until they have arrived | Exact. But a dead peer's requests would hold it for a minute, and small blobs would wait up to 10 s. Not built. |
| Read an upload slowly | A crowd's 200 KB each fits in the sockets' buffers, so it holds nobody back. Hence `Expect: 100-continue`. |
| **The vaults take what checkpoints leave** | Chosen. Controllers give up nothing, and add one figure to a message that they already send. The news is up to 0.25 s late, which costs 2% of a window. |

Controllers still book a job's inputs and results, which now only makes room: those bookings are not reported as taken. On a campus with a broker,
inputs no longer book the uplink. They book an imagined link of the broker's, or twenty labs would each be granted a rate that one server cannot give.

## What the real drill taught

Seed 1, one run each, on a machine that was often short of CPU. Every answer was right.

| Step | Busiest 10 s | Uplinks, GB a kept job hour | The run took |
|---|--:|--:|--:|
| Before (4dd07d3) | 199% | 1.4 | 116 s |
| Pay for a whole blob at the far uplink, then at the near one, then send it | 124% | 1.4 | 184 s |
| Pay at both, a piece at a time | 98% | 1.5 | 180 s |
| Send copies in pieces too, and await one that is on its way | 93% | 1.2 | 153 s |
| Tell a waiting client to go on waiting | 124% | 0.83 | 114 s |
| A lull after a host's whole part | 92% | 0.83 | 136 s |

We had expected pacing alone to be the work. But two timers took a paced link for a dead one, and each answered with more bytes.

- **A job starts as soon as two brokers have its inputs.** The third then fetched the part that was on its way to it, and after 0.5 s fetched it
  from the other broker as well. It now asks whether anybody is sending it.
- **A user's client gave up after 5 s of silence,** and sent the part to the next broker, which copied it twice more. The broker now says
  `100 Continue` while it waits for the links. Released clients skip that, and it renews their deadline.

Without that waste the results came sooner, and parts of 3 MB from hosts to three brokers met on a 20 Mbit/s uplink. A host's part comes whole, as
an interim answer cannot carry a rate to it. The lull bounds that, and costs up to half of the throughput where a part is several seconds' worth.

A review then found that eight copies which shared a thin uplink all passed their 60 s together, for ever. Deadlines now begin anew with each
piece, and a real pool on 8 Mbit/s uplinks finishes, at 97%. A run with faults reached 110% as a restarted vault's first second went unpaced,
so it now waits for its first shares.

## Before and after

Real, with the parent of 5b2a28b and with 44dff4f, alternately. The drill is all inputs and results, so lost time is mostly the wait for links, and the old product used twice its share of them.

| Drill, seed | Busiest 10 s | Uplinks, GB a kept job hour | Lost time |
|---|--:|--:|--:|
| `uplinks`, 2 | 197%; 97% | 1.2; 0.85 | 37%; 40% |
| `uplinks`, 3 | 197%; 94% | 1.2; 0.85 | 50%; 40% |
| `uplinks-faults`, 2 | 188%; 92% | 1.1; 0.86 | 30%; 43% |
| The hour's rehearsal: 4,000 agents, 585a95b and d658bb8, the second stopped after 13 of 17 minutes | 201%; 87% | | |

From submitting to running, with three brokers, four campuses and idle links, the median of 15 was 0.21 and 0.23 s before and 0.22 and 0.26 s after with 100 KiB
of inputs. With 2 MiB it was 0.29 and 0.31 s, and 0.29 and 0.36 s. With none, which the change does not touch, it ranged from 0.09 to 0.23 s, so the busy machine hides any difference.

| Simulated, seed 5, before; after | Busiest 10 s | Lost time | Of that, starts and ends |
|---|--:|--:|--:|
| `reference`, its first two hours | 147%; 80% | 1.30%; 1.09% | 1.06; 0.84 |
| `small-full`, six hours | 218%; 95% | 4.26%; 3.36% | 1.18; 0.21 |
| `hour-calm`, 40 minutes | 85%; 80% | 0.87%; 0.85% | 0.40; 0.38 |

Over [whole days](lost-time.md#earlier-results-at-full-size) no simulated link passes its budget, where *Full* had been over it in 17 hours of 24.
The old simulator had no copies between brokers, which is why it saw nothing wrong with the hour.

## What is left

With seed 3, `uplinks-faults` reached 143% and 171% of a 40 Mbit/s uplink's budget as a killed broker came back. The sockets' counters showed why:
its seat in the ledger had been given up, and etcd sent the new member 22 MB at the line's rate, beside the vault's catching up. etcd has no setting for that rate,
so pacing it seemed to need a proxy between the members, until [a simpler way](link-scheduler.md#the-design). Those bytes are 4% of a window at 1 Gbit/s, and a larger ledger sends more.

## Results that starved saves
Results have a restore's rank, at half of the path, "so that saves go on beside them". Two take it all. In one simulation seed both were over their owner's quota, and
so waited for saves of their own jobs, which waited for them. Results now give way to an overdue transfer. Keeping two fifths, as others do, would let a few more fill the link again.

## Room for messages

The storm and the power-off, under snapshots, had a budget of 25 Mbit/s carry 105% and 111%. In the power-off's lulls that uplink still carried up to 13%, rising and falling with the checker's reads, which a follower
relays to the leader. Only a tenth of a budget is left ungranted, and headers and the vaults' floor need most of that. Messages follow the number of hosts and readers, and not the link's rate.

So a thin uplink that lies between brokers sets aside up to 600 kB/s first, and at most a fifth of its budget. One with a budget of 160 Mbit/s or more is as it was. A lower share on every link would have cost thick ones for nothing,
and pacing messages would delay beats.

Counters on that campus's router then split the bytes by who sent them. This is the busiest 10 s inward, as shares of the budget, in the first three minutes of the power-off (seed 1, one run each, side by side):

| | Hosts to hosts | Vaults and forwarded reads | etcd | Leader to controller | In all |
|---|--:|--:|--:|--:|--:|
| Nothing set aside | 91.5% | 5.7% | 1.9% | 0.6% | 99.7% |
| With it | 74.9% | 8.9% | 1.8% | 0.8% | 86.4% |

So checkpoints keep to their grant, and nearly all the rest passes between brokers. The first fix charged every thin uplink, and so wasted up to a fifth of those that have no broker.
These runs were cut short and did not repeat the 111%, so neither drill has yet been seen to pass whole.

## Every byte

Links still passed their budgets in several small ways, each with a bug of its own. The rule is now that a byte is paced at a booked rate, or has room set aside before anything is granted.

| Bytes | Were | Are |
|---|---|---|
| Results, output and exports | Paid for, then sent as a blob of 4 MiB at the line's rate | Sent in pieces of 64 KiB, each paid for first, one blob at a time |
| The same, to a broker on another campus | One leave for a whole blob, and a lull after it | A second request, whose answer is a byte for each piece that may go |
| An upload that waits for its grant | An unbooked 8 KiB/s each | Nothing |
| Small uploads | 32 KiB each, however often | 2% of the slot's part of its lab's budget, and booked beyond that |
| Output near the job's `disk` | Not paced | Paced, and the job's pipes fill |
| Inputs from a nearby host | Whole blobs | Pieces, at the rate that the guest names |
| Inputs that take under a second | Free, so a crowd of them went back to back | Paced, which adds up to 0.1 s to a start |
| Inputs of under 1 MiB | Booked only on a thin uplink | Also on a thin lab link |
| Hosts' messages | In the tenth that is never granted | [Set aside for each host](bugs/2750-messages-pass-a-thin-labs-budget.md) |

Pieces had been given up once, since an upload that makes way would outlast the vault's 300 s for a body. A host's body now has only the limit that a broker's has, of a minute for each piece.
Reading slowly at the vault needs no second request, but sockets and TLS buffer up to a megabyte ahead of the reader. The history checker no longer allows a thin uplink two blobs' excess.

Not covered: hosts of 0.4.0, users' own traffic, and an outage of over 10 s of every controller, in which uploads take their slots' parts of the lab beside transfers that were already granted.

## Forwarded requests

`promises-power-off-snapshots`, with seed 721030, took beacon's way in to 104%. The leader was on beacon, and the checker asks a broker at random, so two thirds of its reads crossed the uplink.
In the record's lulls, each read added 360 bytes inward and 605 outward (r = 0.92 and 0.91), over 130 to 160 kB/s of other messages. At that window's 1,000 to 1,300 reads a second, that is 16 to 19% of the budget.
With checkpoints' 75%, the vaults' floor and headers, the link stood at about 100% for 25 s. Three single seconds of 120% did the rest. They look like the vaults' late news, but the record does not split bytes by sender.

**The 600 kB/s were a guess at something that users decide.** Now the leader counts the bytes of each follower's requests and of their answers, and has both campuses' controllers book them, as for a ledger's catch-up.
A booking moves in twentieths of the budget, rises at once and falls after 3 s. Followers sign their mark, so no other caller is counted as one.

| Option | Verdict |
|---|---|
| Set more aside | It costs every thin uplink all day, and more readers would pass it again. |
| Pace forwarded requests | `status` and submissions would wait behind each other, just when hosts fail. |
| Redirect the client | It may not reach the leader, and plain clients would break. |
| Book what is measured, less a part of the 600 kB/s | Cheaper, but by the sums above that window would have had only 1 to 6% to spare. |
| **Book all that is measured over 3%** | Chosen. What is set aside is left for other messages and late news. |

A twin had six hosts, five jobs whose saves fill those uplinks, and 540 to 590 reads a second at the followers on the campus without the leader. Three alternate runs each, on two cores:

| | Busiest 10 s | Saves | The leader's campus |
|---|--:|--:|---|
| bb86206a | 92, 105, 104% | 67, 59, 64 | beacon, beacon, anchor |
| dd9364ad | 80, 82, 86% | 41, 43, 44 | anchor |
| 4e16c72d, once, at 660 reads a second | 84% | 39 | beacon |

So under such reading a third of the saves across a full uplink give way. The product's own client soon moves to the leader, and then books nothing.

At cfcf2fd4, seed 721030 passed with no link over 90%, but its checker made only half as many reads as before. `promises-power-off`, with 70% as many, took beacon to 94%.

**Left.** No more than three tenths are booked, so that readers cannot stop saves. Forwarded bytes of over a third to a half of a budget can still pass it. They are users' own traffic.

## Filling two brokers at once

`restore-0.4.0` failed on a crowded machine: after 240 s, two new brokers' vaults still lacked 6 MB of 86. Each grew by 0.35 MB/s, and their source by 0.2. The source's uplink was full, since it sent everything twice, while the link between the new ones was idle.
They had compared their vaults once, when both were empty. That is the state after every restore, and until it ends the pool's files are on one disk.

**A broker that is being filled now passes on what it receives,** to the brokers that are not among its sources. The source already sent in a different order to each, and asks again before a large blob.
What is passed on is no debt: the source still answers for it, so nothing changes in when a vault counts as level.

The first measurement gave 11 s, which the link cannot do. The source learnt a new broker's campus only when it next asked for its shares, up to 5 s later, and paced nothing for it until then. **It now asks at once, and large blobs wait for the answer.**
The one run of the old code, at 83 s, must have had some such seconds too.

Forty inputs of 1 MiB, three campuses at 16 Mbit/s, from the first `join` until `brokers --wait` returned. Real processes, alternately, on a busy machine:

| | Seconds |
|---|---|
| Paced from the first byte | 140, 135, 137 |
| And passed on | 95, 94, 86 |

The source sent 0.64 MB/s, so one copy needs 66 s. In a traced run it sent 20 blobs for 16, as some were on their way from both sides. Two new brokers on one campus were not measured.

## A vault that is held back

While checkpoints filled an uplink, the vaults had a twentieth of it, though jobs stood still for what they carried. In a simulated burst of 20,000 jobs, thousands waited 30 s for 64 KB of inputs.

**A vault now says on which ways it is holding a transfer back.** After half a second of that, the leader has the campus's controller book a quarter of the budget, as for a ledger's catch-up. The vault may use it half a second later, and the booking ends a second after its last wait.
It also ends once checkpoints have left more than that for 3 s. At first any lull ended it, and at full size the vault was back at a twentieth for much of the time. The table of real runs is of that version, and seed 2 has since given 7.2 s and 92%.

| Option | Verdict |
|---|---|
| Book the rate of each campus's results | [Dropped](bugs/423-waits-seen-once.md#attempt-at-the-way-in): an unused booking made a restore nine times slower |
| A higher floor | Saves would lose it all day |
| Book whenever a vault uses the way | A small upload every second would keep a quarter idle |
| All that the vault asks | A booking goes ahead of restores, and other bands' floors leave it only half of a link |
| **A quarter, while it waits** | Chosen. With the brokers' other bookings it stays within two fifths. |

`uplinks-saves`, real, with capped links. Jobs fetch 500 KB each over an uplink of 40 Mbit/s that saves fill:

| Seed | From submitting to starting on that campus, median s: before; after | Busiest 10 s | Lost time |
|---|---|---|---|
| 1 | 9.3; 7.1 | 93%; 92% | 18%; 14% |
| 2 | 37.5; 6.8 | 95%; 92% | 19%; 18% |
| 3 | Not run; 3.9 | 91% | 16% |

Where the heavy jobs land differs between runs of one seed. In the first row they made 69 saves before and 28 after, so only the second compares like with like, at 27 and 28.

In the simulated burst, with seed 3 and one run each, 50, 90 and 99% of the jobs started after 2.5, 36 and 39 s without a booking, after 2.4, 22 and 26 s with the first version, and now after **2.7, 6.9 and 11.9 s.**

**The price.** While a vault waits, saves and restores across that uplink lose about a quarter of it, even to a vault that is only being filled. The simulated week was not run again.

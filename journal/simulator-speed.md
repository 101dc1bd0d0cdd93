# The simulator's speed, and what looking for it found

**Problem.** A day of the reference pool, 1.6 million saves, took 35 minutes with some modules compiled. A week of each variant was
wanted in under an hour, on the product's own cores. Times here are from a shared 32-core AMD EPYC virtual machine.

## Where a save's time went
A profile of the small pool showed no hot spot: 34% in the hosts' cores and their imitated work, 41% in the controllers, 5% in the
broker. Counting events showed more. A save needs 4 transfer orders and got 14, because its transfers changed rate 5 to 8 times.
On thin links they changed 45 times.

| Step | Effect |
|---|---|
| Compile the controller, the host core, the policies and the whole simulator with mypyc | 0.80 to 0.28 ms a save on the small pool |
| Change rates less often (below), and tell only the sender | 14.3 to 4.9 transfer orders a save |
| Break two cycles of references, one of them in the controller | Garbage in cycles: 28 objects a save, to none. Collection had been 12% |
| Charge usage by lab and by user, not by pairs of them, in the broker | 11% of a run to 2% |
| Work out eligibility once, not each hour; keep the week's faults off the agenda | Not timed alone |
| Slices, side by side (below) | About a third of the time on three cores |

What is left is flat, and waits on memory: looking up a dictionary or a field is a quarter of it. So it follows the machine's load.
An hour of the reference pool took 28 s beside 15 busy processes, and 60 s beside 45 (with holders' standbys, which add an event a save).
The policies added since then make a save dearer again, about 0.65 ms on the reference pool.
So a day takes about 17 minutes on one core, and the aim is met only with slices: three for the reference pool, and more for *Full*.
At 30e6f8f, with Python 3.13, an hour took 42 s, one of *Thin* 30 s, one of *Full* 80 s and a hurried one 3 s, and the week 70 minutes in four slices.
[The manual](../docs/simulator.md#speed) has today's times.

| Not done | Why |
|---|---|
| Huge pages, through glibc or mimalloc | Slower in one trial: 0.58 to 0.64 ms a save against 0.43 |
| Skipping the ledger's encoding | About 1%, and the simulator would drive less of the product |
| A process for each campus | Not built. Every save goes through the broker, so they would move in lockstep, and the largest campus is 35% of the pool |
| Slices that start from an empty pool | Not built. Jobs would all be young, and controllers would have learnt nothing |

**Slices,** as they were until [0.4.0](simulated-costs.md#slices). Each plays the whole trace up to its start with one save an hour for each job, and warms up for three hours. Jobs have their
ages, and controllers their history. The same job may run on other hosts in two slices, so one that outlasts its slice counts only in
the mean. On 16 hours of the small pool, two slices against one run gave
247,417 saves against 247,654, and lost time of 0.545% against 0.583%. Nearly all of that difference is in one hour's starts and ends.

## Fewer changes of rate
Any overdue transfer could cut the others to a 2% trickle. Under pressure all were overdue, and 68 crawled on one link. Now only a
restore leaves a trickle. A transfer that can be done in 2 s takes what is spare and is never sped up, and others are sped up only by half
or more. Simulated on the small pool, seed 3; "unsaved" is the mean over time of a job's unsaved work.

| | Rates set a save | Unsaved, s | With thin links, 80 to 160 minutes in: rates | Unsaved, s |
|---|--:|--:|--:|--:|
| Before | 10.4 | 107 | 47 | 1,457 |
| New starts and gains, but still a trickle | 8.9 | 108 | 47 | 1,423 |
| A transfer that makes way keeps a fifth | 6.4 | 105 | 9 | 1,109 |

**A wrong turn.** Keeping two fifths, and making way only for a transfer 20 times smaller, set the fewest rates (5.2). But a light job's
save on thin links then took 45 s to commit. At a fifth and 10 times smaller it takes 14 s, with no change in the mean unsaved work, and that
is what stayed. None of the settings tried packed thin links any better: 57 to 58% of their budgets.

## Links over budget
Links had reached 131% of their budget on *Thin* and 134% on *Full*. Printing every stream on a link while it was over showed three
causes. None was in the rationing: each was traffic that it did not know of.

| Cause | Change | Test, without the change |
|---|---|--:|
| A controller believed that a host still had a job's inputs, and granted no rate. The host had restarted or trimmed its cache, and fetched them at full speed. | The belief ends with the agent's run. A host may use the vault only if the uplink is booked, and otherwise refuses the attempt. | 209% |
| Results that waited for a grant went on at 1 MB/s each. On a 100 Mbit/s uplink that is more than is kept for headers (107%). | Waiting results share 6% of the link. | 174% |
| Nobody books the broker's side of an uplink, when its vault serves inputs to another campus. | **None.** With 2,000 jobs starting at once it reaches 143% on the reference pool, and 210% on the small one, which has a broker behind 100 Mbit/s. Brokers on a link of their own avoid it. | |

The simulator had made the first more common, as its hosts kept only one bundle, and had hidden the third, as its vault was on no campus.
Its meter gave an upper bound, which read 100.2% in the first test after the change. It now finds the fullest 10 s exactly, and is
tested against a plain sum.

## Power-offs that hit 100 jobs
A lab of 300 runs only about 40 to 50 of the reference pool's jobs, because jobs are spread by their labs' links, which are all alike.
With 3,000 jobs the two big labs had 79 and 90. With 3,300 they had 93 and 153, and the rest of their campuses had 14 and 0 free slots,
which is *Full* again. So `surprise-building` leaves the pool and its load alone, and takes three labs of 100 at once. Its first power-off
hit 116 jobs. It is harsher than one lab, since a job's runner and both holders can go together.

## Again, for 0.4.0
An hour of the reference pool takes 110 to 130 s, one of *Thin* about 200 s and one of *Full* about 280 s, beside 60 busy processes. A week of nine variants on three seeds would take about 170 core hours.
The aim was 60, and it is missed.

| Tried | Effect |
|---|---|
| Compiling the library's files side by side | The build, from 285 s to 66 s on a busy machine. `--leave` keeps a module editable, so most trials need no build. |
| Debian's Python, which is built with profiles, in place of one that is not | 10.6 s against 12.0 s, in one pair of runs. Uncompiled, that run takes 29 s. |
| Huge pages | 12.5 s against 12.0 s this time. They follow the machine's load. |
| Looking for a hot spot | None. A capture is 4,600 to 8,500 calls, and no function has 2% of the time by itself. Half is the controller, a fifth the hosts' cores. |
| Twice the lab links for the first 55 minutes of *Thin* | Two hours of warm-up then gave 0.60 and 0.69, where four gave 0.57 and 0.61. One hour without it gave three times the redone work. |

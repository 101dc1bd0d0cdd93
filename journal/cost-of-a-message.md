# The cost of a message

**Problem.** In [the third large run](where-the-time-goes.md#what-stood-in-the-way-of-060), nearly as much of the biggest controller's CPU went to sockets and messages as to decisions.

## Where it went

A real controller under 1,100 imitated hosts and 7,000 jobs (`drills.bench.emulated`) used 31 to 32% of a core for 1,430 reads, 760 writes and 74 saves a second. About two fifths of that was not decisions.
The kernel had 6% of its samples, and OpenSSL 4%. **Most of the rest was Python between the socket and the core:** each frame woke a task six coroutines deep, and each write woke another.
While it was behind with first saves, sockets took only a sixth, since a long turn already gathers each host's orders into one write.

## What was changed

| Change | By itself |
|---|---|
| Whole binary frames pass aiohttp by. A host's messages are delivered from the socket's callback, out of one shared buffer, and small frames are written with no task. | `experiments.front_process`, 2,100 frames in and 1,275 out a second: 10.6, 12.1 and 11.5% of a core, then 7.4, 9.1 and 9.2%, alternately at a load of 22 to 43 |
| In a large campus a beat goes early if it can share a report's frame, and an order counts as an answer | About 5% fewer reads and writes at rest. More in a rush, which was not counted. |
| The six commonest messages omit their defaults | 15 to 20% fewer bytes read. Those defaults are now part of the protocol. |
| A revocation is kept without sorting the other 4,000 | It was 1.7% of a small controller's samples, and 0.1% of the biggest's afterwards |

In the fourth large run, decisions were 61% of the main thread's whole stacks, and sockets, TLS and encoding about a quarter. That controller was at most 73% busy in the rush, but 87 to 96% from 660 s on. After the reboot, sockets, TLS and encoding were a third.

aiohttp still does the handshake, pings, closing and every refusal. The frames are what 0.6.0 sends and reads, but that a dialler's small ones have a mask of zeros.

## Left alone

| | Measured |
|---|---|
| Handshakes, hellos and probes (`emulated redial`) | 1,100 take about 1.2 s, mostly in OpenSSL and the kernel. A reboot spreads them over a minute. The rest of that trial's 3 s is looking at their jobs. |
| A host that starts tries the controllers in a random order | So five in six shake hands twice. That is about 0.3 s for the biggest controller. |
| The saves file | 1 to 3% |
| The file of revocations is written whole for each cancel | 2% in encoding, while a client cancels many jobs. Spacing the writes out would leave a cancel unwitnessed for longer. |
| The relay | It is a process of its own. Its grants take 0.4%. |

**A wrong guess:** that system calls were the cost. There was already one read and one write for each frame, and they were the smaller part.

## Two further designs

Neither is in the product.

| | Gain | Cost |
|---|---|---|
| Hosts' connections in another process, which passes on a turn's messages in one write (`experiments/front_process.py`) | 1.1 to 1.2% of a core in place of 7.4 to 9.2%, and 9.4 to 9.8% in the other process. So at most a quarter of today's controller, as it would still decode and encode. | A second core, and more CPU in all. Beats would flow while the core hangs, and lag, revocation and a hello's order need new rules. |
| The core compiled by mypyc (`drills.simulator.compile`, then `drills.bench.takeover` in that copy) | Deciding took 2.0 to 2.1 s in place of 4.0 to 4.2 on three seeds, and an `Assign` 0.12 to 0.19 in place of 0.23 to 0.26. So about a third of the controller. | A wheel for each Python, and 98 s on three cores to build. One starred expression in a test of membership crashed the compiler within an hour of being written. |

Compiling gains more and changes no rule, so it should come first.

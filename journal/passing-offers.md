# Offers that are not wanted

## The problem

`examples/training` offers after every epoch, and lost 4.6% on separate machines. The manual said that an unwanted offer took 0.1 ms, which is true of a hot loop on an idle machine.
After 5 ms of work the agent's thread is cold and its core asleep, and the job waits for both. Offers more than 0.25 s apart also went through the agent's core, each time.

| `python -m drills.bench.offers` | Before | Now | How |
|---|--:|--:|---|
| `guest.safe_point()` | 1,642 µs | 23 µs | It returns if a flag file exists |
| `TIDEPOOL_FD` | 724 µs | 15 µs | Answers are sent in advance, 64 at a time, and taken back when an offer is wanted |
| `TIDEPOOL_SAFE_POINT` | 2,373 µs | 26 µs | The path names an empty file in place of a FIFO |

One run each, on a shared 32-core VM at a load of about 50, which inflates the first column. Two later runs gave 18 to 42 µs, and one on a quiet VM of 8 cores 5, 11 and 11. The floor is one to three system calls with cold caches.
The core now also says for how long no offer can count as rare, a quarter of the interval, and the agent hears of none in that time.

## What made it hard

A checkpoint waits for every worker that has ever offered. A slow worker beside a fast one would make nearly all its offers unseen, and be saved in mid-step.

- `guest` makes each process's first two offers in full.
- The descriptor's bytes still arrive with their senders' pids, only later.
- The empty file tells of nobody. So it is used only while every process has offered, and a process that began meanwhile must be at rest for a checkpoint.
  A shell's `cat` is a new process each time, so it never gets the short cut. Its fork costs as much anyway.

Answers in advance are unsafe for a reader with a buffer, which would take them all and run past a checkpoint. Packets in place of a stream would stop a plain `read` from doing that, but not an event
loop, and asyncio refuses such a socket. So only a job that was seen waiting in a one-byte `read` gets any. If more answers go than offers come, the job is no longer saved, and `status` says why.

## What is left in that example

It rewrites its state file at every epoch. ext4 flushes a truncated file when it is closed, and the next truncation waits for that. In the sandbox the write took 0.9 to 1.0 ms at the median on
ext4, and 1.3 to 7 ms on average, against 0.36 ms in memory. Its offer took 0.03 ms, where it had taken 0.6.
Its whole lost time could not be measured on that machine: other work took its cores, and it lost 14% before and 16% after.

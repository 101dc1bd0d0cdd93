# A checkpoint that the job cannot see

0.3.0 froze a job with SIGSTOP and thawed it with SIGCONT, and sent SIGCONT after a declined safe point too. A program with a
thread in `sigtimedwait` took the EINTR for SIGTERM, and succeeded half done with no fault at all. A stop also cuts a blocked write
short. The tracer had been mending that, so [removing it](outside-signals.md#removing-the-tracer) needed another answer.

## Options
We expected the cgroup freezer to be that answer. `python -m experiments.freezers` stills a process for a moment, while one of its
threads computes and another is blocked. One real run, on Linux 7.3:

| Way | A write to a full pipe | `sigtimedwait` | `epoll_wait` |
|---|---|---|---|
| SIGSTOP | Cut short | Cut short | Cut short |
| The freezer of cgroup v2 | Cut short | Cut short | Cut short |
| The freezer of cgroup v1, which a suspend uses too | Cut short | Left alone | Cut short |
| Leave sleepers asleep, and hold the other threads one by one (chosen) | Left alone | Left alone | Left alone |

Both freezers wake each thread as a signal would. The chosen way needs no cgroup, so an ordinary user's local pool has it too.
What v1 does to a write is why a suspend now counts as a lost instance.

These fell on paper:

| Way | Why not |
|---|---|
| Signal nothing, and take the checkpoint only if every thread stayed asleep | A JVM wakes a thread every 50 ms, and MPI ranks spin at a barrier. Neither would ever be saved. |
| SIGSTOP, but only for the processes that run | It stops a whole process, and the typical case is one busy thread beside a blocked one. Its parent gets SIGCHLD too. |
| Stop nothing, and prove from times or inotify that no file changed | Neither sees a write through `mmap`, and a job that logs in the background would never be saved. |
| Start the job again in place whenever a write may have been cut | Right only if that safe point is then taken, and a job's pipes may make us decline it. |

## How it works
`host/runtime/freezer/` looks at each thread's call in procfs.

- **A thread asleep in a transfer** is not touched at first. Nor is one in a wait that would begin anew, such as `sigtimedwait`.
  Its count of context switches shows afterwards that it did not run. If it did, the capture is discarded and the thread is held next time.
  A writer that has run since the first look is held too. Draining its output wakes it, and on a busy machine it was asleep again at all five looks.
- **Any other is held** with `PTRACE_SEIZE` and `PTRACE_INTERRUPT`, for the capture alone. That sends no signal and tells no parent.
  Threads in `futex`, `poll` or a sleep are held although they are asleep, since the kernel resumes those exactly and they may wake at any moment.
- **A running thread can enter a write between the look and the hold.** No look can prevent that. So at the thaw we read its registers.
  An EINTR becomes the kernel's own code for "restart", and the rest of a short transfer is made before the program sees a count.
- **Process 1 is never held,** so that it can still witness a shutdown. A capture counts only if it was asleep, with no such signal pending, at the end.

Freezing, checking and thawing took 4.5 to 5.0 ms for one thread and 26 ms for 64. In 0.3.0 it took 4.0 to 6.5 and 47 to 49 ms. These are the medians of two runs each of
`python -m drills.bench.sandbox`, in turn, on a shared 32-core VM at a load average of about 60.

KVM puts a thread of the kernel's into QEMU's process, which no stop reaches, and 0.3.0 waited 30 s for it. Such threads carry `PF_USER_WORKER`, and are passed over.
That is tested against a copy of what procfs would show, and has not been run under KVM.

## What is left
- A wait with a timeout that had to be held begins anew, so it ends late. For `epoll_wait` that is at most 1 s, unless it woke during a capture.
- A thread that is caught in `splice`, `vmsplice`, `sendmmsg`, or `recvmsg` with room for control messages, may see a short count.
- Registers were mended only for 64-bit programs on x86_64. Over 60 freezes, a 32-bit thread that printed 256 KiB at a time had 43 short counts from `write`. Its calls' numbers were also read as 64-bit ones.
  Ending the job at each cut lost 8 of 60 runs of a program that is frozen every 3 ms, so 32-bit calls are now mended too.
- On arm64 nothing is mended. There a thread is not held in a transfer or a wait that would fail, nor within 20 ms of one. If it will not rest for 1 s, the safe point is declined.
  Its registers are read as it stops, and if a call was cut short all the same, the job is ended before the thread goes on. Tried on that 32-bit program, with 1 ms between writes,
  10 runs of 3 offers saw no short count, saved 23 times and lost 2 instances. ARM's registers are tested only against made-up values.
- A signal that reaches a process during the capture may go to a thread that was left asleep, where it would otherwise have gone to the first.
- A thread that has a debugger of the job's own cannot be held. It must come to rest, as it soon does with its debugger held.
- SIGSTOP from outside, as `tidepool local pause` sends, cuts calls short as it would anywhere.

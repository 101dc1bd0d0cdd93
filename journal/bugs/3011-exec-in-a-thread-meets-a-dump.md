# 3011: a dump crashed a program that a thread had just executed

State: fixed.

**Found by** looking for the kind of [2632](2632-dump-waits-for-a-dead-process.md), with loops in which a process with threads calls `exec` under constant dumps. No real program was seen to meet it.

**Causes.** An `exec` kills the other threads, and gives its own the first one's id. The engine parked the first thread before the others had stopped.

| What happened | How often | Fix |
|---|---|---|
| The agent gave the new program the old first thread's registers. It crashed, and a script could hide that. | 10 of 238 dumps | Every thread stops before any is parked. The engine and the agent also check that a parked thread still has its signals blocked. |
| The `exec` waited for the engine to collect dead threads, and the engine waited to seize it. | Within 19 and 97 dumps | A handler of SIGCHLD collects them. |
| The thread was traced but not interrupted. In a restored job, process 1 then failed its first `stat` with error 513. | 12 of 160 dumps, with the first two fixes | The engine interrupts it under its new id, and again at the stop that ends an `exec`. |

After these, 349 dumps and 174 restores of a program that does nothing else left it unharmed.

**Wrong turns.**

- Collecting every dead thread crashed CRIU, whose list of threads must never shrink.
- Waiting only for the threads of one listing missed those that a young process made meanwhile.
- Neither cure of the third was enough alone. A seizure that waits for an `exec` comes too late for its stop. An earlier interruption seems to be forgotten as the `exec` kills the other threads.

**Test.** `tests/snapshot/test_letting_go.py`, which crashed in three runs of three before. It takes no restores, so the third cause was shown only by those loops.

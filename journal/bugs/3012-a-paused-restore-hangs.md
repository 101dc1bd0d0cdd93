# 3012: a pause during a restore could hang it

State: fixed. It needed SIGSTOP, as from `local pause`. A machine's sleep sends none.

**Found by** the pauses of [3010](3010-pause-blamed-on-a-snapshot.md). Two of over 1,000 that were aimed at restores hung, and the second was looked into.

**Cause.** Near its end, the engine traces the threads that it has built, and waits on a futex until they reach their last stage. SIGCONT makes a traced thread stop for its tracer, and five had. The engine never looks, and a restore has no time limit.
The snapshot is unharmed.

**Fix.** While a restore is under way, the agent's regular look ends the instance if process 1 has SIGCONT pending, and the job is restored again.
That also gives up paused restores that would have succeeded: 52 of 55 were lost, against 62 of 761 before. It costs no work, since none of the job has run.

**Test.** `tests/snapshot/test_letting_go.py` pauses a sandbox and holds its restore up. It does not force the engine's own hang.

# 3012: a pause during a restore can hang it

State: open. It needs SIGSTOP, as from `local pause`. A machine's sleep sends none.

**Found by** the pauses of [3010](3010-pause-blamed-on-a-snapshot.md). Two of over 1,000 that were aimed at restores hung, and the second was looked into.

**Cause.** Near its end, the engine traces the threads that it has built, and waits on a futex until they reach their last stage. SIGCONT makes a traced thread stop for its tracer, and five had. The engine never looks, and a restore has no time limit.
The snapshot is unharmed.

**Cure, not applied.** While a restore is under way, the agent's regular look could end the instance if process 1 has SIGCONT pending. Those four lines ended a forced hang. They also give up paused restores that would have succeeded, as over 90% do, and came too late for the drills.
It has no test yet.

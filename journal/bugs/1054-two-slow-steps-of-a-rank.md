# 1054: two slow steps of a rank ended the care for messages in flight

State: fixed for steps of like length.

**Found by** reading the fix of [977](977-one-slow-step-ends-care-of-ranks.md), and shown in a sandbox. With two steps of 3.2 s, checkpoints had a sender at 143 and a receiver at 68.

**Cause.** A rank is taken to need the held ones if it is twice back just after they are let go. Both waits were about equally long, so two like steps could both end just then. After a vain wait the host waits only 0.1 s, which many a step outlasts.

**Fix.** The second wait outlasts what the rank took the first time by as much again, from 2 to 30 s. Ranks that are back together count as one miss, where they had made two of one slow step.

**Wrong turn.** Taking no brief wait for evidence left ranks that count differently unsaved on two busy cores, until the host's patience came back minutes later.

**Not covered.** Two steps that each end by chance just after their waits. A rank that waits for a message spins, and so looks like one that computes. That stays with [810](810-mpi-messages-in-flight.md).

**Cost.** Ranks that count differently wait about 4 s more, once in each start.

**Tests.** The last two of `tests/runtime/test_ranks.py`.

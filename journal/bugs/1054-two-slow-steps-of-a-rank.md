# 1054: two slow steps of a rank ended the care for messages in flight

State: fixed for steps of like length.

**Found by** reading the fix of [977](977-one-slow-step-ends-care-of-ranks.md), and shown in a sandbox. With two steps of 3.2 s, checkpoints had a sender at 143 and a receiver at 68.

**Cause.** A rank is taken to need the held ones if it is twice back just after they are let go. Both waits were about equally long, so two like steps could both end just then. After a vain wait the host waits only 0.1 s, which many a step outlasts.

**Fix.** The second wait is twice what the rank took the first time, or 30 s more if that is less. Brief waits are no evidence.

**Not covered.** Two steps that each end by chance just after their waits. A rank that waits for a message spins, and so looks like one that computes. That stays with [810](810-mpi-messages-in-flight.md).

**Cost.** Ranks that count differently wait about 4 s more, once in each start.

**Test.** The last of `tests/runtime/test_ranks.py`.

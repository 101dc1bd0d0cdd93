# 11736: a campus is assigned in one message

State: open, not attempted.

**Found by** independent testing under load. With 2,000 running jobs whose descriptions were 120 KB each, a new leader stalled for 1.6 s, and controllers for 0.4 s.

**Cause** (read, not profiled). An `Assign` has every description of its campus, and is encoded, encrypted and decoded whole. A fix would send descriptions in several messages, which changes the protocol.

Controllers now [wait longer](../bounded-steps.md#a-long-step-is-a-delay) for a leader that has had such a step. But encoding keeps the interpreter's lock, and the leader waits no longer for a controller that decodes. So several times that size may still never be assigned. That was not tried.

**Test.** An expected failure in `tests/broker_core/test_core_large_assigns.py`.

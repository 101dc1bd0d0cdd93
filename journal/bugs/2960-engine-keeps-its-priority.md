# 2960: the engine's session kept the owner's priority after a snapshot

State: fixed. It took an agent that is not root and has no cgroups. The job's own processes stayed at the lowest priority.

**Found by** the first run of the tests as an ordinary user.

**Cause.** The agent raised the session through bubblewrap's process, and lowered it through the sandbox's process 1, which worked only for root. A refusal is not reported.

**Fix.** It does both through bubblewrap's process.

**Test.** `tests/snapshot/test_priority.py`, which shows it only when an ordinary user runs it.

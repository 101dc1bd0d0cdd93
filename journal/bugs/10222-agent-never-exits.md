# 10222: an agent that was stopped just after a package update never exited

State: fixed.

**Found by** independent testing of stops: 7 of 16 agents were still there 40 s after SIGTERM.

**Cause.** An update makes the agent test snapshots again. A stopping agent cancels its tasks twice, and the second cut that test's `kill` short. The thread that listens for the engine was left, and Python waits for it at its exit.
A snapshot that began on a thread just as its sandbox was killed left such a thread too.

**Fix.** No cancellation cuts a sandbox's `kill` short, whoever calls it. A sandbox that has been cleared away starts no listener.
And once an agent's work has ended, any thread that is left has ten seconds. The agent then logs where each one is, and exits.

**Tests.** `tests/snapshot/test_stopped_agents.py`, which forces both orders.

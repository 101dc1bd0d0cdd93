# 7302: a signal during a large `fallocate` can fail a sound job

State: open.

**Found by** [the journal](../hidden-exits.md), which admitted it.

**Cause.** The kernel does not say which call a signal took back from process 1. It may have been an exit with 85 by any process that has just ended.

## Attempt

[Acquitting each process that is seen to go on](../hidden-exits.md#whose-call-it-was) mends the plain case. Beside a loop that runs `sleep`, it still fails: see the last test of `tests/runtime/test_hidden_exits.py`. That page has the other ways, none of which is safe.

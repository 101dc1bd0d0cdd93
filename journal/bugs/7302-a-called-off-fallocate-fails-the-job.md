# 7302: a signal during a large `fallocate` can fail a sound job

State: open.

**Found by** [the journal](../hidden-exits.md), which admitted it.

**Cause.** The kernel does not say which call a signal took back from process 1. It may have been an exit with 85 by any process that has just ended.

## Attempt

[Acquitting each process that is seen to go on](../hidden-exits.md#whose-call-it-was) mends the plain case. Beside a loop that runs `sleep`, it still fails: see the last test of `tests/runtime/test_hidden_exits.py`. That page has the other ways, none of which is safe.

## A second attempt

An exit that fails crashes its process, and from Linux 6.15 a pidfd tells how its process ended. Process 1 opened one for each process at every roll and call-off, and acquitted those that had ended without a crash.

The test still failed in 16 of 16 runs. Each time 5 to 10 processes were seen to end well, but 1 to 4 had come and gone before any pidfd could be opened. Only holding every fork would catch those, and a signal could call that off too. The change was undone.

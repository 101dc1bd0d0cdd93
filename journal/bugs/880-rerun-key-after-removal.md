# 880: `rerun --key` forgot its job once the old one was removed

State: fixed.

**Found by** independent testing of the clients, and shown on a local pool. A script that reruns a job, removes it and is then run again got `not_found`, although the key's job existed.

**Cause.** The broker looked for the old job before the key. With `--resume`, the client also asked for the old job's checkpoints first, and the command for its status afterwards.

**Fix.** The key comes first, and one test of a repeat serves both kinds of rerun. The client and the command go on without the old job.

**Cost.** None.

**Test.** `tests/broker_core/test_core_control.py`, and `tests/acceptance/test_resuming.py` for the command.

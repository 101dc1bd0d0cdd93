# 837: what a worker had left in its pipe was lost at a restore

State: fixed.

**Found by** independent testing of clients and ordinary jobs. `produce | consume` succeeded with 24 of 40 cases done.

**Cause.** Pipes were found only from their living writers. Whatever else a worker read was taken for input that a restore makes again, as `zcat` does.

**Fix.** The host remembers the pipes that offerers had for stdout and stderr. One whose writers have gone must be empty, and a process that has it for stdin is judged as a filter.

**Cost.** A consumer is not saved until it has read what an ended producer left.

**Test.** `tests/runtime/test_ended_writers.py`.

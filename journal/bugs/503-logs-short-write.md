# 503: `logs` dropped output and exited with 0

State: fixed.

**Found by.** Independent testing of the clients, with `PYTHONUNBUFFERED` set, a file that ran out of room, and a pipe whose writer was
stopped and continued.

**Cause.** With that variable, `sys.stdout.buffer` is a raw file. Its `write` may be short, and neither click nor the text layer looks at
the count.

**Fix.** Every command gets buffered streams, which write the rest or raise. Each `echo` still flushes.

**Twins.** A loop in `logs` would have left `status --json` and `token ... > FILE`, which lost text in the same way.

**Cost.** None.

**Test.** `tests/cli/test_short_writes.py`.

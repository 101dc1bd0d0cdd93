# 6302: `local down` left nodes that another time namespace had started

State: fixed.

**Found by** independent testing, once.

**Cause.** A node is known by its pid and start time, and the kernel shows that time by the reader's own clock.

**Fix.** The reader's offset is taken off.

**Test.** `tests/cli/test_local_processes.py`.

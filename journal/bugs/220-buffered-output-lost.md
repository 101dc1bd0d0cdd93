# 220: buffered output is lost under restart files

State: open. No fix was tried.

**Found by** the journal, and independent testing with programs from the field. With `python3 -I` or `-E`, a static program or a job's own `LD_PRELOAD`, a restore loses the lines that were in the program's buffer.

**Cause.** The host turns buffering off through the environment, which these ignore or replace.

**To try.** A terminal for stdout makes all three write by lines, but changes what many programs print.

**Test.** An expected failure in `tests/runtime/test_known_gaps.py`, for `python3 -I`.

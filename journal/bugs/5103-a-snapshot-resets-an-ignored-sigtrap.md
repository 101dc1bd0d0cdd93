# 5103: A snapshot reset an ignored `SIGTRAP` in the running job

State: fixed.

**Found by** independent testing of the core. One save was enough, and the job then died of that signal.

**Cause.** The engine's calls in a process end with a trap, for which the kernel stops ignoring it.

**Fix.** With [4212](4212-exotic-states-change-in-silence.md), in `engine/edits/ignored_traps.h`.

**Tests.** `tests/snapshot/test_uncommon_states.py`.

# 509: jobs pass their owners' limits on writes, disk and priority

State: open.

**Found by.** Independent testing of the guards.

**Cause.** `daily_writes` misses orphans such as `(dd &)`, whose counts go to process 1, which hides them from an ordinary user. The disk
for `data` is set aside by its bytes, and each small file takes a block. `setsid` starts an autogroup at nice 0, and `ionice` needs no
privilege to leave the idle class.

**To try.** Nothing has been tried. The agent could open process 1's `io` before that becomes undumpable. A bundle could state its count of
entries. The seccomp filter could refuse `ioprio_set`, and hand over `setsid`.

**Test.** Strict expected failures in `tests/runtime/test_open_bugs_of_sandboxes.py`, `tests/host/test_open_bugs_of_hosts.py` and
`tests/runtime/test_measured_use.py`. The part about writes has none, as it needs an agent that is not root.

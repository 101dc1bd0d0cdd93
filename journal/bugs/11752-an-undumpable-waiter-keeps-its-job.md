# 11752: an undumpable daemon keeps its job

State: fixed.

**Found by** independent testing of the fix of [2550](2550-slow-filter-is-killed.md), under an ordinary user's agent. A daemon that waited in `accept` was awaited for an hour.

**Cause.** `/proc` shows an undumpable process's calls only to root.

**Fix.** The host may trace it, and so reads the call from its registers, in the stop in which it asks about alarms. Two stops would each have outdated the other's answer.

**Failed attempt.** The first did so for any number of threads and processes, and passed its tests. But one could wake another as that was let go, whose next call, perhaps a sleep, would never be seen. So only a lone thread is excused, and any other undumpable daemon is waited for.

**Cost.** Such a daemon is stopped briefly after each time that it has run, and an `epoll_wait` of its then begins its timeout anew, once.

**Test.** `test_one_whose_calls_proc_will_not_show_is_judged_like_any` in `tests/runtime/test_leftovers.py`.

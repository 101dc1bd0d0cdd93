# 11751: the servers of Gradle and sccache keep their job

State: fixed.

**Found by** independent testing of the fix of [2550](2550-slow-filter-is-killed.md). Both tools start a server unasked, which wakes by timers. A job that built with either succeeded in 0.6.0, and now waited for an hour and failed.

**Fix.** They work only for a client, so they are excused, but only if no other process is left that could be one. Gradle's is known by its main class, and sccache's by the variable that makes it a server, since its client is the same program.

**What stays.** Any other tool's server that polls needs `kill` or `leftovers = "kill"`, as the changelog says. A thread that a build leaves running inside Gradle's server is lost, as it would be when that expires.

**Wrong guess.** Git's credential cache was added too, but its job still failed, and that was taken back.

**Test.** `test_a_build_tools_server_is_excused_only_if_nobody_can_be_waiting_for_it` in `tests/runtime/test_leftovers.py`.

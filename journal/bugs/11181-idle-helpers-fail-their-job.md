# 11181: some detached helpers that could do no more failed their job

State: fixed, before any release. [A later change](2550-slow-filter-is-killed.md#to-listen-is-no-excuse) asks bash for its alarm, and excuses a server of datagrams only if it has no timeout.

**Found by** independent testing of the fix of [2550](2550-slow-filter-is-killed.md#a-daemon-must-be-unable-to-do-more), which caused it. A UDP server, a bash with an `EXIT` trap that waited on a FIFO, and `tail -f /dev/null` each kept their job, where 0.6.0 killed them after 30 s.

**Cause.** Only a socket that accepts connections made a server. bash with that trap catches SIGALRM, and `tail` wakes by a timer.

**Fix.** A datagram socket at a port or a path of the program's own choice makes a server too. One whose port the kernel chose does not, or a worker that sends statistics would be killed and its job succeed.

`tail`, like `sleep`, can do nothing but print and exit. So one whose output goes nowhere, and whose parent has gone, can do no more. It is known by its executable as well as its name: a script that was called `sleep` used to be excused too.

**Why bash stays.** Linux does not show whether an alarm is set, and a program may wait for one in a call with no timeout. To excuse a handler would be a guess in favour of success. Such a job fails aloud after an hour, and `status` names the process and the way out within seconds.

**Tests.** `tests/runtime/test_leftovers.py`.

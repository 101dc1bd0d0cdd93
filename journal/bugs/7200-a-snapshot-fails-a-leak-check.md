# 7200: a snapshot killed a program in its sanitizer's leak check

State: partly fixed. A snapshot during the check is declined, as an expected failure shows.

**Found by** independent testing of the core. A program built with `-fsanitize=address` died of "LeakSanitizer has encountered a fatal error", and a job of `make` succeeded without its output.

**Cause.** The check starts a helper, which traces the program. The engine holds a parent before its children, and a thread can have only one tracer.

**Fix.** The engine does not touch a process that has such a helper: a child with the same memory, or none by now, that sends no signal at its end. That snapshot is declined. If a helper turns up once the process is held, it may have been refused, so the job goes back to its checkpoint.
The script that showed it then had 52 good runs and no bad one, through 4 saves.

**Cost.** Two readings of each process's `stat` in the pause, and at times an instance. A loop of nothing but such programs had 2,931 good runs and no bad one, while 634 snapshots were taken, 208 were declined and 7 cost the instance. Independent testing of the fix saw about half as many saves of such loops work as before.

**Left, by reading.** A debugger that attaches to a running process just as a snapshot begins or ends can still be refused. A leak check just after a snapshot may be refused a thread whose [wait is prolonged](2931-pause-uses-up-a-timeout.md).

**Test.** `tests/snapshot/test_leak_checks.py`. It does not force the case that loses the instance.

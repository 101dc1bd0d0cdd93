# 2522: a job can see `local resume`

State: open.

**Found by** seed 1278 of `drills.composed`, whose stderr gained the line `mpirun: Forwarding signal 18 to job`.

**Cause.** A local pool pauses a host by SIGSTOP, and wakes its jobs by SIGCONT, which a program may handle. A real machine's suspend sends no signal.

No fix has been tried. A freezer cgroup would send none, but a local pool cannot count on having one.

**Test.** `tests/cli/test_local_pause.py`, as a strict expected failure.

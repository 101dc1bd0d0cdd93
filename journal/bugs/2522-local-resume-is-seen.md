# 2522: a job can see `local resume`

State: fixed.

**Found by** seed 1278 of `drills.composed`, whose stderr gained the line `mpirun: Forwarding signal 18 to job`.

**Cause.** A local pool pauses a host by SIGSTOP, and wakes its jobs by SIGCONT, which a program may handle. A real machine's suspend sends no signal.

**Fix.** A freezer cgroup would send none, but a local pool cannot count on having one. SIGCONT wakes every thread when it is sent, and is handled only later. So it goes to one traced thread, and the tracer drops it. If no thread can be traced, the job goes back to its checkpoint.

**Test.** `tests/cli/test_local_pause.py`.

# 116: a job's arguments show in `ps` on a host that is not a service

State: open outside the service, and under it [on kernels that preempt themselves](../hiding-jobs.md#where-it-is-weaker-than-hidepid).

**Found by.** [The journal](../sandbox.md).

**Cause.** Every user may read any command line, unless `/proc` is mounted with `hidepid`, which only root can do. The service [closes only jobs' folders](../hiding-jobs.md), which takes root too.

**No fix without root.** The kernel serves `cmdline` from the memory in which `execve` puts the arguments, to anyone who can see the process,
with no check of its user, namespace or dumpable flag. So they show from the `execve` on, and the program must find them there. Moving that
range with `PR_SET_MM` takes code in each process after its start, which a poller beats. [The journal](../sandbox.md) has the other ways.

## Attempt

A process that was undumpable, in user and pid namespaces of its own, still showed its arguments to another user. A preloaded library that copies the arguments and blanks the originals
lost to another user's polling in 100 starts of 100. It would also miss static programs, and break `pgrep` within the job.

**Test.** `tests/runtime/test_open_bugs_of_sandboxes.py`, outside the service.

The race under the service has no test in the suite. It needs root, a kernel that takes our programs, and a switch of the whole machine to `preempt=full`, so only an emulated machine of our own can show it, in over ten minutes.
Its strict expected failure is in `drills.host_image FOLDER hidden`, which fails unless the racer wins 20 times in 20. It did so on Debian 13's 6.12. The racer cannot choose where it is preempted, but each race has 15 s and thousands of tries.

## In 0.5.0

An ordinary user's agent [takes no jobs](../safe-hosts.md) unless the administrator allows it. Root can still run an agent outside the service, and can then mount `/proc` with `hidepid`; `doctor` says whether it has.

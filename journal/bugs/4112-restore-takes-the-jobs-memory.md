# 4112: A restore's own memory got a job held

State: fixed.

Found by independent testing of packaged desktops. A job of 300 processes, at nine tenths of its memory, was killed by the kernel at each restore. The engine forks itself for each process, inside the job's cgroup.

While a restore or a rehearsal lasts, the cgroup's limit is higher by 16 MB, 1 MB for each process, 64 KB for each thread and four times the engine's images. That much may briefly pass what the owner lends.

On an emulated Debian 12 desktop, that job's cgroup was seen at 216 MB in mid-restore, over its usual limit of 200, and at 155 afterwards. Of two runs there, one resumed after about 70 s. In the other the job was not held, but was still restoring when the 240 s of the check were up. The machine was busy, and the cause was not traced.

Test: tests/snapshot/test_changing_hosts.py, against a made-up tree of cgroups.

**Under emulation.** The case that found it has 300 processes in an emulated Debian 12 desktop, and allows a restore 240 s. On a machine with a load of about 100 it fails by that limit: a mere snapshot paused the job for 97 s, mostly waiting for a core, and the job was still restoring when time ran out. It was not held for memory. With 10 processes it passes. It has yet to be run unchanged on a quiet machine.

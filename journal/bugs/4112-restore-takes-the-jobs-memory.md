# 4112: A restore's own memory got a job held

State: fixed.

Found by independent testing of packaged desktops. A job of 300 processes, at nine tenths of its memory, was killed by the kernel at each restore. The engine forks itself for each process, inside the job's cgroup.

While a restore or a rehearsal lasts, the cgroup's limit is higher by 16 MB, 1 MB for each process, 64 KB for each thread and four times the engine's images. These are allowances, and were not measured. That much may briefly pass what the owner lends.

Test: tests/snapshot/test_changing_hosts.py, against a made-up tree of cgroups.

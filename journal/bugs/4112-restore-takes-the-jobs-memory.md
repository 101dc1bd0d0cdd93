# 4112: A restore's own memory got a job held

State: fixed.

Found by independent testing of packaged desktops. A job of 300 processes, at nine tenths of its memory, was killed by the kernel at each restore. The engine forks itself for each process, inside the job's cgroup.

While a restore or a rehearsal lasts, the cgroup's limit is higher by 16 MB, 1 MB for each process, 64 KB for each thread and four times the engine's images. That much may briefly pass what the owner lends.

On an emulated Debian 12 desktop, that job's cgroup was seen at 216 MB in mid-restore, over its usual limit of 200, and at 155 afterwards. Of two runs there, one resumed after about 70 s. In the other the job was not held, but was still restoring when the 240 s of the check were up. The machine was busy, and the cause was not traced.

Test: tests/snapshot/test_changing_hosts.py, against a made-up tree of cgroups.

**Under emulation.** The case that found it has 300 processes in an emulated Debian 12 desktop, and allows a restore 240 s. On a machine with a load of about 100 it fails by that limit: a mere snapshot paused the job for 97 s, mostly waiting for a core, and the job was still restoring when time ran out. It was not held for memory. With 10 processes it passes.

**The case's check is out of date.** It stops as soon as the job prints again, and requires the state that it read just before to be `running`. Since [4102](4102-restores-without-a-deadline.md) a slow restore is shown as `restoring`, and that word outlasts it a little. These runs had a desktop of cbf78b8f, and 300 processes:

| Load | The case | Result |
|---|---|---|
| About 150 | Unchanged | The desktop did not boot in time. |
| 80, falling to 27 | Unchanged | It stopped watching 62 s into the restore, and failed on the word `restoring`. |
| About 70 | Also waiting for the state | No save came in 420 s. |
| About 130 | The same, with longer limits | The job printed again after 331 s, while shown as `restoring`. It was `running` 13 s later. |

Neither restore was held for memory. The unchanged case has still never passed.

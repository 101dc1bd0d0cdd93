# The machine that a job sees

In 0.3.0 every instance was process 2 on a host named `tidepool`, with all the host's cores and memory in view. Twelve replicates that seeded
from the time, process id and host name drew 1 to 4 different samples. With one core and 512 MB, `multiprocessing.Pool()` started 32 workers and Java
picked a heap of 30 GB. A restored pid file also named a live process, the job itself.

## Process ids
| Option | Verdict |
|---|---|
| Process 1 uses up a random number of ids | A fork for each, so a thousand values at most. Two of twelve replicates would then share one 6% of the time. |
| Process 1 sets `ns_last_pid` | It would need a capability in the outer of bubblewrap's two user namespaces, and Ubuntu's profile denies it any. |
| The agent sets it from outside, with `nsenter` | Chosen. The agent owns that namespace, as root or not. It has not been run under AppArmor; if it is refused, the agent logs that and goes on. |

## Sizes
No one interface serves every runtime, so we tried each. A job of 2 cores and 512 MB, on a host of 32 cores:

| Who asks | Where it looks | Now gets |
|---|---|---|
| Python's `os.cpu_count`, `getconf`, `lscpu` | `/sys/devices/system/cpu/online` | 2 |
| R's `detectCores`, `free` | `/proc/cpuinfo`, `/proc/meminfo` | 2, and 512 MB |
| Node's `os.cpus` | `/proc/stat`. We found this one only by trying: it still said 32. | 2 |
| `nproc`, OpenMP, BLAS | `OMP_NUM_THREADS` | 2 |
| Java | System calls, so it is told by `JAVA_TOOL_OPTIONS` | 2, and a heap of 360 MB |
| Open MPI | hwloc, which is told by `HWLOC_SYNTHETIC` | 2 ranks, not pinned, with no warnings |
| `sort` | `sysinfo`, but it heeds `RLIMIT_RSS`, which the kernel does not enforce | Sorts 800 MB within the limit |

- **Pinning** would also answer `sched_getaffinity`, which Go's `NumCPU` and some Python programs use. But a job at idle priority that is pinned to a core that the owner is
  using stands still beside idle ones, and the agents of a local pool would pick the same cores. Go gets `GOMAXPROCS` instead.
- **`possible` stays the host's.** Allocators size tables by it, and index them by the core that they are on.
- **Java's heap is 70%,** not the 25% of a container, since programs that ran in 0.3.0 with a large heap must go on running. Java says on stderr that it has picked the options up.
- **A preloaded library** could answer the system calls too, but it is native code for each architecture, and static programs escape it.

`python -m drills.programs drills/runtimes/*` runs R, Java, `multiprocessing` and MPI on their defaults through host losses. [real-programs.md](real-programs.md) has the results.

"""The machine that a job finds itself on: of the size that it asked for, and never the same one twice.

Programs size themselves by what they see, and seed themselves from their host's name and their process id.
Jobs are not pinned to cores, so only `sched_getaffinity` and `sysinfo` still tell of the real host.
"""

import fcntl
import logging
import os
import re
import secrets
import subprocess
import time
from contextlib import ExitStack
from functools import cache
from pathlib import Path

from tidepool.model.spec import Resources

log = logging.getLogger(__name__)

CPUS = "/sys/devices/system/cpu"
LOOPBACK = "/sys/devices/virtual/net/lo"  # UCX, under MPI, seeks its devices in /sys
_OF_THE_LOOPBACK = {
    **dict.fromkeys(("address", "broadcast"), "00:00:00:00:00:00"),
    **dict.fromkeys(("carrier", "ifindex", "iflink"), "1"),
    **{
        f"statistics/{way}x_{what}": "0" for way in "rt" for what in ("bytes", "packets", "errors", "dropped")
    },
    "addr_len": "6",
    "flags": "0x9",
    "mtu": "65536",
    "operstate": "unknown",
    "type": "772",
    "uevent": "INTERFACE=lo\nIFINDEX=1",
}
HEAP_PERCENT = 70  # of the job's memory; a runtime needs the rest for its code, stacks and buffers
_COUNTS_OF_CORES = (
    *("TIDEPOOL_CORES", "OMP_NUM_THREADS", "GOMAXPROCS", "PYTHON_CPU_COUNT", "NUMBA_NUM_THREADS"),
    *("JULIA_CPU_THREADS", "RAYON_NUM_THREADS", "POLARS_MAX_THREADS", "DOTNET_PROCESSOR_COUNT"),
)
_RESERVED_PIDS = 300
_NS_GET_USERNS = 0xB701


def environment(limits: Resources, own: dict[str, str]) -> dict[str, str]:
    """For the runtimes that ask the kernel directly. The job's `own` variables win."""
    java = f"-XX:ActiveProcessorCount={limits.cores} -XX:MaxRAM={limits.memory}"
    java += f" -XX:MaxRAMPercentage={HEAP_PERCENT} -XX:MinRAMPercentage=50"
    java += " -Djdk.lang.Process.launchMechanism=FORK"  # its usual helper refuses a JVM from before an update
    total = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    defaults = dict.fromkeys(_COUNTS_OF_CORES, str(limits.cores)) | {
        "GOMEMLIMIT": str(limits.memory * HEAP_PERCENT // 100),
        "GCL_MEM_MULTIPLE": f"{min(limits.memory / total, 1) * HEAP_PERCENT / 100:.6f}",  # as under Maxima
        "HWLOC_SYNTHETIC": f"package:1 core:{limits.cores} pu:1",  # which also keeps MPI from pinning ranks
        "OMPI_MCA_rmaps_base_oversubscribe": "1",
        "PRTE_MCA_rmaps_default_mapping_policy": ":oversubscribe",  # the same, for Open MPI 5
    }
    fixed = {
        "JAVA_TOOL_OPTIONS": f"{java} {own.get('JAVA_TOOL_OPTIONS', '')}".strip(),  # the later option wins
        "TIDEPOOL_CORES": str(limits.cores),
        "TIDEPOOL_MEMORY": str(limits.memory),
    }
    return defaults | own | fixed


def memory_files(memory: int) -> dict[str, str]:
    """Those that an edit changes under a running job."""
    sizes = dict.fromkeys(("MemTotal", "MemFree", "MemAvailable"), memory >> 10)
    names = re.findall(r"^(\S+): +\d+ kB$", Path("/proc/meminfo").read_text(), re.MULTILINE)
    return {
        "/proc/meminfo": "".join(f"{name + ':':15} {sizes.get(name, 0):8} kB\n" for name in names),
        "/sys/fs/cgroup/memory.max": f"{memory}\n",
    }


def files(limits: Resources) -> dict[str, str]:
    """The rest, by the path at which a job sees each."""
    possible = f"0-{max(os.sysconf('SC_NPROCESSORS_CONF'), limits.cores) - 1}\n"  # any may run the job
    return {
        "/proc/cpuinfo": _cpuinfo(limits.cores),
        "/proc/stat": _stat(limits.cores),
        f"{CPUS}/online": f"0-{limits.cores - 1}\n",
        f"{CPUS}/present": f"0-{limits.cores - 1}\n",
        f"{CPUS}/possible": possible,
        **{f"{LOOPBACK}/{name}": f"{text}\n" for name, text in _OF_THE_LOOPBACK.items()},
        "/sys/fs/cgroup/cpu.max": f"{limits.cores * 100_000} 100000\n",
    }


def new_name() -> str:
    return f"tidepool-{secrets.token_hex(5)}"


def random_pid() -> int:
    return secrets.choice(range(_RESERVED_PIDS, _pid_limit() - 1))


def pid_era() -> int:
    """It changes before any sandbox's pids can have come round."""
    forks = Path("/proc/stat").read_text().partition("\nprocesses ")[2].split()[0]
    return 2 * int(forks) // _pid_limit()


def _pid_limit() -> int:
    return int(Path("/proc/sys/kernel/pid_max").read_text())


def choose_first_pid(init: int) -> None:
    """Before the job starts. It also keeps a restored pid file from naming one of the job's new processes."""
    with ExitStack() as stack:
        pids = stack.enter_context(open(f"/proc/{init}/ns/pid", "rb", buffering=0)).fileno()
        owner = fcntl.ioctl(pids, _NS_GET_USERNS)
        stack.callback(os.close, owner)
        as_owner = [f"--user=/proc/self/fd/{owner}", "--preserve-credentials"] if os.geteuid() else []
        write = ("/bin/sh", "-c", f"echo {random_pid()} > /proc/sys/kernel/ns_last_pid")
        command = ["/usr/bin/nsenter", *as_owner, f"--pid=/proc/self/fd/{pids}", *write]
        done = subprocess.run(command, pass_fds=(pids, owner), env={}, capture_output=True, check=False)
    if done.returncode:
        log.warning("Jobs here will all start with the same process id: %s", done.stderr.decode().strip())


def _stat(cores: int) -> str:
    """Node counts its lines, and `ps` needs the time of the host's boot."""
    idle = " 0 0 0 1 0 0 0 0 0 0\n"
    booted = int(time.time() - time.clock_gettime(time.CLOCK_BOOTTIME))
    counts = f"intr 0\nctxt 0\nbtime {booted}\nprocesses 0\nprocs_running 1\nprocs_blocked 0\n"
    return "".join(f"cpu{number}{idle}" for number in (" ", *range(cores))) + counts


@cache
def _cpuinfo(cores: int) -> str:
    """The host's first processor, once for each core."""
    with open("/proc/cpuinfo") as file:
        first = file.read(8192).partition("\n\n")[0]

    def processor(number: int) -> str:
        values = dict.fromkeys(("processor", "core id", "apicid", "initial apicid"), number)
        values |= {"siblings": cores, "cpu cores": cores}
        return re.sub(
            rf"^({'|'.join(values)})(\s*: )\d+$",
            lambda line: f"{line[1]}{line[2]}{values[line[1]]}",
            first,
            flags=re.MULTILINE,
        )

    return "".join(f"{processor(number)}\n\n" for number in range(cores))

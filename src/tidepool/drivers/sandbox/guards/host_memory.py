"""Keeps a want of memory on the host from passing for the job's own end (rule 12).

Out-of-memory killers pick the sandbox's process 1 first, and the whole job goes with it. This covers those
that may not: the kernel's, within a cgroup around the agent, and one that was told what to prefer.
"""

import os
import re
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import NamedTuple

from tidepool import process_tree
from tidepool.drivers.sandbox import cgroups

KILLERS = (b"earlyoom\n", b"nohang\n")  # systemd-oomd kills whole cgroups, and so process 1
MARGIN_PERCENT = 2.0
CORE_KILOBYTES_A_SECOND, FASTEST_KILOBYTES_A_SECOND = 2 << 20, 6 << 20  # of fresh pages
SHORTEST_GAP_SECONDS = 0.05
LAST_KILOBYTES = 256 << 10
MEMINFO = "/proc/meminfo"
_SIZES = re.compile(rb"(MemTotal|MemAvailable|SwapTotal|SwapFree|AnonPages|Shmem): +(\d+)")


def kernel_kills() -> int:
    """How many processes the kernel has killed for memory: in the agent's cgroup, or else anywhere."""
    with open(_kills_file(), "rb", buffering=0) as file:
        return int(file.readall().partition(b"oom_kill ")[2].split(maxsplit=1)[0])


@cache
def _kills_file() -> Path:
    return next((path for path in cgroups.own_memory_events() if path.exists()), Path("/proc/vmstat"))


def available() -> int:
    with open(MEMINFO, "rb", buffering=0) as file:
        return int(file.read(256).partition(b"MemAvailable:")[2].split()[0]) << 10


def seconds_to_fill(size: int, cores: int) -> float:
    """The least in which a job could take so much memory."""
    return size / fill_rate(cores)


def fill_rate(cores: int) -> int:
    """The most bytes that a job can take in a second."""
    return min(cores * CORE_KILOBYTES_A_SECOND, FASTEST_KILOBYTES_A_SECOND) << 10


def bytes_in_use() -> int:
    """By all programs, and files that are only in memory."""
    sizes = _kilobytes()
    return sizes["AnonPages"] + sizes["Shmem"] << 10


class Killer(NamedTuple):
    """A program like earlyoom, which acts once both memory and swap are down to these percentages."""

    memory: float = 10.0
    swap: float = 10.0

    def seconds_away(self) -> float:
        """How soon it could act. At 0 the job must go, so that it is never the killer's choice."""
        sizes = _kilobytes()
        spare = max(
            sizes["MemAvailable"] - sizes["MemTotal"] * (self.memory + MARGIN_PERCENT) / 100,
            0,
        ) + max(sizes["SwapFree"] - sizes["SwapTotal"] * (self.swap + MARGIN_PERCENT) / 100, 0)
        return spare and max(spare / FASTEST_KILOBYTES_A_SECOND, SHORTEST_GAP_SECONDS)


def find_killer() -> Killer | None:
    """Where there is none, a job may use the host's memory to the last."""
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError), open(f"/proc/{pid}/comm", "rb", buffering=0) as name:
            if name.read() in KILLERS and _is_outside_sandboxes(pid):
                return killer_with(Path(f"/proc/{pid}/cmdline").read_text("latin-1").split("\0")[1:])
    return None


def kernel_as_killer() -> Killer:
    """For a job with files in memory. Its death would not free them, so the owner's work would be next."""
    percent = min(100 * LAST_KILOBYTES / _kilobytes()["MemTotal"], 10.0)
    return Killer(percent, percent)


def killer_with(arguments: list[str]) -> Killer:
    """earlyoom takes a percentage, or a size in KiB, or the lower of the two."""
    sizes, levels = _kilobytes(), []
    for letter, total in (("m", sizes["MemTotal"]), ("s", sizes["SwapTotal"])):
        given = re.findall(rf"(?i) -({letter}) ?(\d+\.?\d*)", " " + " ".join(arguments))
        percentages = [
            float(size) if flag == letter else 100 * float(size) / max(total, 1) for flag, size in given
        ]
        levels.append(min(percentages, default=10.0))
    return Killer(*levels)


def _is_outside_sandboxes(pid: str) -> bool:
    """A job may give itself any name."""
    return len(process_tree.read_fields(f"/proc/{pid}/status").get("NSpid", "").split()) == 1


def _kilobytes() -> dict[str, int]:
    with open(MEMINFO, "rb", buffering=0) as file:
        return {name.decode(): int(size) for name, size in _SIZES.findall(file.readall())}

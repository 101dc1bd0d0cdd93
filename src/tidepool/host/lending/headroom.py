"""How much more memory can be taken before the owner might have to wait for some. It blocks, briefly."""

from pathlib import Path

from tidepool.drivers.sandbox import cgroups
from tidepool.process_tree import read

# The owner can take about this much while the jobs are being removed.
RESERVE_BYTES, MOST_RESERVE_SHARE = 1 << 30, 1 / 3
LEAST_RESERVE_SHARE = 1 / 8  # since programs such as earlyoom act at a tenth
# By version of cgroups: the limits, the use, and the lines of memory.stat that the kernel can simply drop.
_Files = tuple[tuple[str, ...], str, tuple[str, ...]]
_NEW = ("memory.max", "memory.high"), "memory.current", ("active_file", "inactive_file")
_OLD = ("memory.limit_in_bytes",), "memory.usage_in_bytes", ("total_active_file", "total_inactive_file")


class Headroom:
    """Of the machine, and of each cgroup around the agent that has a limit, as a container does."""

    def __init__(self, proc: Path = Path("/proc")) -> None:
        self._proc = proc
        self._total = _count(read(f"{proc}/meminfo"), "MemTotal:") << 10
        self._swapped = _count(read(f"{proc}/vmstat"), "pswpout")
        self._limited = []
        for folder, files in _cgroups_around():
            texts = (read(f"{folder}/{name}").strip() for name in files[0])
            limit = min((int(text) for text in texts if text.isdigit()), default=self._total)
            if limit < self._total:
                self._limited.append((folder, limit, *files[1:]))

    def spare(self) -> int:
        """Nothing, once the machine has begun to swap: the kernel may do that before its cache is gone."""
        if _count(read(f"{self._proc}/vmstat"), "pswpout") > self._swapped:
            return 0
        spare = (_count(read(f"{self._proc}/meminfo"), "MemAvailable:") << 10) - _reserve(self._total)
        for folder, limit, use, cached in self._limited:
            counts = read(f"{folder}/memory.stat")
            taken = int(read(f"{folder}/{use}") or 0) - sum(_count(counts, name) for name in cached)
            spare = min(spare, limit - taken - _reserve(limit))
        return max(spare, 0)


def _count(lines: str, name: str) -> int:
    return sum(map(int, f"\n{lines}".partition(f"\n{name} ")[2].split(maxsplit=1)[:1]))


def _reserve(total: int) -> int:
    return int(max(min(RESERVE_BYTES, total * MOST_RESERVE_SHARE), total * LEAST_RESERVE_SHARE))


def _cgroups_around() -> list[tuple[Path, _Files]]:
    found: list[tuple[Path, _Files]] = []
    for _, names, path in (line.split(":", 2) for line in cgroups.MEMBERSHIP.read_text().splitlines()):
        if names in ("", "memory"):
            own = cgroups.ROOT / names / path.lstrip("/")
            around = (each for each in (own, *own.parents) if each.is_relative_to(cgroups.ROOT))
            found += [(each, _OLD if names else _NEW) for each in around]
    return found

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
        self._total = self._counts("meminfo")["MemTotal:"] << 10
        self._swapped = self._counts("vmstat").get("pswpout", 0)
        self._limited = []
        for folder, files in _cgroups_around():
            texts = (read(f"{folder}/{name}").strip() for name in files[0])
            limit = min((int(text) for text in texts if text.isdigit()), default=self._total)
            if limit < self._total:
                self._limited.append((folder, limit, *files[1:]))

    def spare(self) -> int:
        """Nothing, once the machine has begun to swap: the kernel may do that before its cache is gone."""
        if self._counts("vmstat").get("pswpout", 0) > self._swapped:
            return 0
        spare = (self._counts("meminfo")["MemAvailable:"] << 10) - _reserve(self._total)
        for folder, limit, use, cached in self._limited:
            counts = self._counts(folder / "memory.stat")
            taken = int(read(f"{folder}/{use}") or 0) - sum(counts.get(name, 0) for name in cached)
            spare = min(spare, limit - taken - _reserve(limit))
        return max(spare, 0)

    def _counts(self, file: str | Path) -> dict[str, int]:
        rows = map(str.split, read(str(self._proc / file)).splitlines())
        return {row[0]: int(row[1]) for row in rows}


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

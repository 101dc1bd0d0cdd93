"""Lists a running job's processes, with what each has lately used. All of it blocks."""

import os
import time
from contextlib import suppress
from dataclasses import dataclass, replace

from msgspec import structs

from tidepool import process_tree
from tidepool.drivers.interface import Launch, Use
from tidepool.drivers.sandbox.guards import counting, usage
from tidepool.model.job import ResourceUse
from tidepool.model.live import MAX_ANSWER_BYTES, OLDEST_USE_SECONDS, Process, Processes, escaped

SHORTEST_SECONDS, LONGEST_SECONDS = 0.2, 7.0  # over which CPU time is averaged
YOUNG_SECONDS = 3.0  # until then its start serves as a sample, so whoever awaits that start is not delayed
MAX_COMMAND_BYTES = 4096
_TICKS = os.sysconf("SC_CLK_TCK")
_STATES = {"R": "running", "S": "sleeping", "I": "sleeping", "D": "disk wait", "Z": "ended", "X": "ended"}


@dataclass(frozen=True)
class _Times:
    state: str
    started_at: float  # by the clock of boot
    own: float
    with_children: float  # that it has collected


@dataclass(frozen=True)
class _Sample:
    at: float
    times: dict[int, _Times]

    @classmethod
    def of(cls, pids: list[int]) -> "_Sample":
        return cls(_now(), {pid: times for pid in pids if (times := _times(pid))})

    @property
    def total(self) -> float:
        return sum(each.with_children for each in self.times.values())

    def own(self, pid: int, started_at: float) -> float:
        earlier = self.times.get(pid)
        return earlier.own if earlier and earlier.started_at == started_at else 0.0


class Meter:
    """Of one instance. It does nothing unless it is asked."""

    def __init__(self) -> None:
        self._earlier = _Sample(0.0, {})

    def begin(self, use: Use, totals_only: bool) -> float:
        """Gives the seconds to wait before `measure`, which are none if there is a recent sample."""
        if totals_only and _recent_note(use):
            return 0.0
        if _now() - self._earlier.at > LONGEST_SECONDS:
            self._earlier = sample = _Sample.of(use.pids())
            started_at = min((each.started_at for each in sample.times.values()), default=sample.at)
            if sample.at - started_at < YOUNG_SECONDS:
                self._earlier = _Sample(started_at, {})
                return 0.0
        return max(self._earlier.at + SHORTEST_SECONDS - _now(), 0.0)

    def measure(self, launch: Launch, used: ResourceUse, totals_only: bool) -> Processes:
        """`used` is from the last check of its limits, which may be some seconds old."""
        checked, pids, own = replace(launch.use), launch.use.pids(), launch.use.own_pids()
        earlier, sample = self._earlier, _Sample.of(pids)
        since_check = max(checked.ended_cpu_seconds + sample.total - checked.cpu_seconds, 0.0)
        processes = () if totals_only else _processes(own, earlier, sample)
        note = _recent_note(checked)
        if not note and sample.at - earlier.at > 2 * LONGEST_SECONDS:  # it was recent at `begin`
            note = next(iter(checked.cpu_notes), None)
        if totals_only and note:
            seconds, spent = time.monotonic() - note[0], checked.cpu_seconds + since_check - note[1]
        else:
            self._earlier, seconds, spent = sample, sample.at - earlier.at, sample.total - earlier.total
        fresh = replace(launch, use=Use(memory=checked.memory, directory=checked.directory))
        if not counting.is_dear(checked):
            usage.check_memory(pids, fresh)
        used = structs.replace(
            used,
            peak_memory=max(used.peak_memory, fresh.use.memory),
            cpu_seconds=round(used.cpu_seconds + since_check, 2),
        )
        count = sum(pid in sample.times for pid in own) if totals_only else len(processes)
        return Processes(
            launch.epoch, _rate(spent, seconds), fresh.use.memory, count, used, processes, seconds
        )


def _recent_note(use: Use) -> tuple[float, float] | None:
    """A check of the job's limits that can serve as the earlier sample."""
    now = time.monotonic()
    return next((x for x in use.cpu_notes if SHORTEST_SECONDS <= now - x[0] <= OLDEST_USE_SECONDS), None)


def _processes(pids: list[int], earlier: _Sample, sample: _Sample) -> tuple[Process, ...]:
    statuses = {pid: process_tree.read_fields(f"/proc/{pid}/status") for pid in pids}
    inner = {pid: int(each["NSpid"].split()[-1]) for pid, each in statuses.items() if "NSpid" in each}
    command_bytes = min(MAX_ANSWER_BYTES // 4 // max(len(pids), 1), MAX_COMMAND_BYTES)
    return tuple(
        Process(
            inner[pid],
            inner.get(int(statuses[pid]["PPid"]), 1),
            _STATES.get(times.state, "stopped"),
            int(statuses[pid]["Threads"]),
            _rate(times.own - earlier.own(pid, times.started_at), sample.at - earlier.at),
            times.own,
            int(statuses[pid].get("VmRSS", "0").split()[0]) << 10,
            _command(pid, statuses[pid]["Name"], command_bytes),
        )
        for pid in inner
        if (times := sample.times.get(pid))
    )


def _rate(cpu_seconds: float, seconds: float) -> float:
    return round(max(cpu_seconds, 0.0) / max(seconds, SHORTEST_SECONDS), 2)


def _now() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def _times(pid: int) -> _Times | None:
    fields = process_tree.read(f"/proc/{pid}/stat").rpartition(")")[2].split()
    if not fields:
        return None
    ticks = [int(each) for each in fields[11:15]]
    return _Times(fields[0], int(fields[19]) / _TICKS, sum(ticks[:2]) / _TICKS, sum(ticks) / _TICKS)


def _command(pid: int, name: str, most: int) -> tuple[str, ...]:
    words = b""
    with suppress(OSError), open(f"/proc/{pid}/cmdline", "rb", buffering=0) as file:
        words = file.read(most + 1)
    words = words[:most] + b"..." if len(words) > most else words.rstrip(b"\0")
    return tuple(map(escaped, (words or name.encode("latin-1")).split(b"\0")))

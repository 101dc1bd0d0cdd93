"""Finds parents whose children take their counts along, as under SA_NOCLDWAIT. It blocks."""

import operator
import os
import signal
import sys
import weakref
from contextlib import suppress

from tidepool import process_tree
from tidepool.drivers.sandbox.guards import perf_events

_PARENT, _CHILDRENS_FAULTS, _IGNORED = 1, 8, 30
_TIMES = slice(11, 15)
LEAST_LOST_TICKS, LEAST_LOST_SHARE = 10, 0.02


class _Shortfall:
    """Compares the processes' CPU time with a count that also has children too brief for any look."""

    def __init__(self) -> None:
        self._clock = perf_events.open_clock()
        weakref.finalize(self, os.close, self._clock)
        self._before: tuple[int, ...] | None = None
        self._looks = 0

    def grows(self, tree: dict[int, list[str]]) -> bool:
        whole = int.from_bytes(os.read(self._clock, 8), sys.byteorder) * os.sysconf("SC_CLK_TCK") // 10**9
        missing = whole - sum(int(ticks) for fields in tree.values() for ticks in fields[_TIMES])
        # That clock also runs during interrupts, and while a hypervisor has the core.
        ticks = list(map(int, process_tree.read("/proc/stat").split(maxsplit=9)[1:9]))
        now = missing, whole, sum(ticks[5:]), sum(ticks[:3] + ticks[5:])
        grown, ours, stolen, busy = map(operator.sub, now, self._before or now)
        self._before, lost = now, grown - ours * stolen / max(busy, 1)
        self._looks = self._looks + 1 if lost > max(LEAST_LOST_TICKS, LEAST_LOST_SHARE * ours) else 0
        return self._looks > 1


class LostCounts:
    """Any child that is collected adds page faults to its parent's. For the thread that starts jobs."""

    def __init__(self) -> None:
        self._shortfall: _Shortfall | None = None
        with suppress(OSError):
            self._shortfall = _Shortfall()
        self._before: dict[int, list[str]] = {}
        self._doubted: dict[int, str] = {}  # each that lost a child, with that count from before

    def are_any(self, tree: dict[int, list[str]]) -> bool:
        """Given the agent and its descendants, with the fields that follow the name in /proc/PID/stat."""
        now = {pid: fields for pid, fields in list(tree.items())[1:] if len(fields) > _IGNORED}
        faults = {pid: fields[_CHILDRENS_FAULTS] for pid, fields in now.items() if fields[0] != "Z"}
        # It takes two looks, as a child may be collected in the middle of one.
        self._doubted = {pid: count for pid, count in self._doubted.items() if faults.get(pid) == count}
        are_any = bool((self._shortfall and self._shortfall.grows(tree)) or self._doubted)
        for parent in {int(self._before[pid][_PARENT]) for pid in self._before.keys() - now.keys()}:
            if parent in self._before:
                self._doubted[parent] = self._before[parent][_CHILDRENS_FAULTS]
        self._before = now
        return are_any or any(int(fields[_IGNORED]) >> signal.SIGCHLD - 1 & 1 for fields in now.values())

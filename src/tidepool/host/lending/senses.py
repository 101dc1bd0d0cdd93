"""Signs that a machine is wanted: logind's sessions, the power supply and other load. All of it blocks."""

import os
import subprocess
import time
from pathlib import Path
from typing import NamedTuple

from tidepool import process_tree
from tidepool.drivers.sandbox import cgroups
from tidepool.drivers.sandbox.guards import usage
from tidepool.host.lending.lockers import Lockers
from tidepool.host.lending.lost_counts import LostCounts

LOGIND_SECONDS = 2.0
MUCH_A_TICK = 100 << 10  # bytes written, which may keep the kernel's threads busy
NEARLY_ALL = 0.9
_PROPERTIES = ("Class", "State", "IdleHint", "LockedHint", "Type", "User")
_GRAPHICAL = ("x11", "wayland")


class _Ticks(NamedTuple):
    elapsed: float  # on one core
    busy: int  # over all cores
    ours: int
    not_niced: int  # others' user time at their ordinary priority, which no job has
    is_short: bool  # a job's processes end without leaving their counts to their parent
    in_programs: int  # others' time outside the kernel
    written: int  # by us
    all_written: int


class Senses:
    def __init__(self, root: Path = Path("/")) -> None:
        self._root = root
        self._ticks: _Ticks | None = None
        self._cgroup = jobs.parent if (jobs := cgroups.claimed()) else None
        self._sessions = str(root / "run/systemd/sessions")
        self._nobody_since: int | None = None  # the time of that folder, while no session is a person's
        self._has_battery = True
        self._lost_counts = LostCounts()
        self._lockers = Lockers(root / "proc")

    def is_calm(self) -> bool:
        """Whether `in_use` and `on_battery` are sure to say no again. This alone does not block."""
        return not self._has_battery and self._nobody_since == self._sessions_changed_at()

    def _sessions_changed_at(self) -> int:
        try:
            return os.stat(self._sessions).st_mtime_ns  # logind replaces a session's file at each change
        except OSError:
            return 0

    def on_battery(self) -> bool:
        supplies = [
            {name: _read(supply / name) for name in ("type", "scope", "status", "online")}
            for supply in self._root.glob("sys/class/power_supply/*")
        ]
        own = [supply for supply in supplies if supply["scope"] != "Device"]  # not a mouse's
        batteries = [supply["status"] for supply in own if supply["type"] in ("Battery", "UPS")]
        plugs = [supply["online"] != "0" for supply in own if supply["type"] in ("Mains", "USB")]
        self._has_battery = bool(batteries)
        return bool(batteries) and not any(plugs) and ("Discharging" in batteries or "Unknown" in batteries)

    def in_use(self) -> bool | None:
        """None if logind has sessions and does not describe them.

        Its hint for the whole machine will not do: a login screen or a cron job can keep that busy for ever.
        """
        if (changed_at := self._sessions_changed_at()) == self._nobody_since:
            return False
        # Two changes in one tick of the clock get the same time.
        settled_at, self._nobody_since = changed_at if time.time() > changed_at / 1e9 + 1 else None, None
        sessions = [path.name for path in self._root.glob("run/systemd/sessions/*") if path.name.isalnum()]
        if not sessions:
            self._nobody_since = settled_at
            return False
        question = ["show-session", *(f"-p{name}" for name in _PROPERTIES), *sessions]
        try:
            answer = subprocess.check_output(
                [self._root / "bin/loginctl", *question],
                stderr=subprocess.DEVNULL,
                timeout=LOGIND_SECONDS,
                text=True,
            )
        except (OSError, subprocess.SubprocessError):
            return None
        self._nobody_since = None if "Class=user" in answer else settled_at
        described = (dict(line.partition("=")[::2] for line in each.split()) for each in answer.split("\n\n"))
        people = [each for each in described if _is_a_persons(each)]
        at_work = [
            each for each in people if each.get("IdleHint") == "no" and each.get("LockedHint") != "yes"
        ]
        screens = [each["User"] for each in people if each.get("Type") in _GRAPHICAL]
        # A locker shows only whose it is, and so says nothing of a user with two screens.
        if all(each.get("Type") in _GRAPHICAL and screens.count(each["User"]) == 1 for each in at_work):
            return not all(self._lockers.run_for(each["User"]) for each in at_work)
        return True

    def other_cores(self) -> float | None:
        """How many cores were kept busy since the last call, by anything but this process and its jobs."""
        before, now = self._ticks, self._count_ticks()
        self._ticks = now
        # A process that dies with its sandbox takes its count along, and would pass for a stranger.
        if before is None or now.ours < before.ours or now.elapsed <= before.elapsed:
            return None
        others = now.busy - before.busy - (now.ours - before.ours)
        if now.is_short or before.is_short:
            others = min(others, now.not_niced - before.not_niced)
        least = max(
            MUCH_A_TICK * (now.elapsed - before.elapsed), NEARLY_ALL * (now.all_written - before.all_written)
        )
        if now.written - before.written > least:  # so what the kernel compresses or encrypts is ours
            others = min(others, now.in_programs - before.in_programs)
        return max(others, 0) / (now.elapsed - before.elapsed)

    def _count_ticks(self) -> _Ticks:
        proc = self._root / "proc"
        total, *cores = (line.split() for line in _read(proc / "stat").split("\n") if line.startswith("cpu"))
        ticks = [int(count) for count in total[1:9]]
        elapsed, busy = sum(ticks) / len(cores), sum(ticks[:3])  # user, nice and system
        pids = process_tree.tree(os.getpid())
        writes = usage.written(pids), written_by_all(proc)
        if self._cgroup:
            microseconds = _read(self._cgroup / "cpu.stat").split()[1:4:2]
            ours, *user = (int(each) * os.sysconf("SC_CLK_TCK") // 10**6 for each in microseconds)
            return _Ticks(elapsed, busy, ours, 0, False, sum(ticks[:2]) - sum(user), *writes)
        tree = {pid: _read(proc / f"{pid}/stat").rpartition(")")[2].split() for pid in pids}
        ours = sum(
            int(count) for fields in tree.values() for count in fields[11:15]
        )  # with collected children's
        user = [int(count) for fields in tree.values() for count in fields[11:15:2]]
        not_niced = ticks[0] - sum(map(int, tree[pids[0]][11:12]))
        return _Ticks(
            elapsed,
            busy,
            ours,
            not_niced,
            self._lost_counts.are_any(tree),
            sum(ticks[:2]) - sum(user),
            *writes,
        )


def written_by_all(proc: Path = Path("/proc")) -> int:
    pages = _read(proc / "vmstat").partition("nr_dirtied ")[2].split()[:1]
    return sum(map(int, pages)) * os.sysconf("SC_PAGE_SIZE")


def _is_a_persons(session: dict[str, str]) -> bool:
    return session.get("Class", "").startswith("user") and session.get("State") != "closing"


def _read(path: Path) -> str:
    try:
        return path.read_text("latin-1").strip()
    except OSError:  # the process has gone, or the supply has no such property
        return ""

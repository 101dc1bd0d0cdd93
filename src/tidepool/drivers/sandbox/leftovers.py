"""A job ends when all of its processes have. If the host must kill one, the job does not succeed.

Only daemons that can do no more are excused (daemons.py). See journal/all-processes-end.md.
"""

import threading
import time
from collections.abc import Callable
from dataclasses import dataclass

from tidepool import process_tree
from tidepool.drivers.sandbox import daemons

GRACE_SECONDS = 30.0  # for idle daemons, and for all that a failed command leaves
IDLE_SECONDS = 3600.0  # for any other process that hardly computes
IDLE_SHARE = 0.05  # of a core
RENAMING_SECONDS = 60.0  # between two lists of what is awaited, as each is a write to the ledger
LONGEST_GAP_SECONDS = 0.1
LONGEST_STEP_SECONDS = 1.0  # beyond that we were paused, and perhaps the job too
MOST_NAMED = 5
ADVICE = 'Have the script `wait` for what it starts or `kill` that, or set leftovers = "kill"'


@dataclass(frozen=True)
class Leftovers:
    """The processes that are to be killed after a command's end."""

    note: str = ""  # names them
    fails_job: bool = False


@dataclass(frozen=True)
class Awaited:
    """The processes that keep a job going after its command's end."""

    names: str = ""
    is_stuck: bool = False  # they hardly compute, and the job will fail unless they end


@dataclass(frozen=True)
class Wait:
    """For the processes that have outlived a command."""

    pids: Callable[[], list[int]]
    sessions: tuple[int, ...]  # any that the command has had, as the job sees them
    stopped: threading.Event
    is_held: Callable[[], bool]  # by the host, and then no time counts
    on_work: Callable[[], object]
    on_waiting: Callable[[Awaited], object]
    may_have_alarm: Callable[[int], bool]

    def finish(self, has_failed: bool, kills: bool) -> Leftovers:
        """Blocks until none is left, or the rest should be killed. `kills` is for `leftovers = "kill"`."""
        if kills:
            return _excused(self.pids())
        try:
            return self._wait(has_failed)
        finally:
            self.on_waiting(Awaited())

    def _wait(self, has_failed: bool) -> Leftovers:
        activity, gap, looked_at = _Activity(), 0.001, time.monotonic()
        waited = computed_at = named_at = 0.0
        told = Awaited()
        while left := self.pids() or self.pids():  # one pass can miss an orphan on its way to a new parent
            before, looked_at = looked_at, time.monotonic()
            if not self.is_held():
                waited += min(looked_at - before, LONGEST_STEP_SECONDS)
                if (has_computed := activity.has_computed(left, waited)) is not None:
                    if has_computed and not has_failed:
                        computed_at = waited
                        self.on_work()
                    if not (names := told.names) or waited >= named_at + RENAMING_SECONDS:
                        names, named_at = _names(left), waited
                    is_stuck = not (has_computed or has_failed or self._are_daemons(left))
                    if told != Awaited(names, is_stuck):
                        self.on_waiting(told := Awaited(names, is_stuck))
            idle = waited - computed_at
            # They are listed again, as one that has just forked and ended would pass for a daemon.
            if idle >= GRACE_SECONDS and (has_failed or (self._are_daemons(left) and self.pids() == left)):
                return _excused(left)
            if idle >= IDLE_SECONDS or self.stopped.is_set():
                note = f"killed {_names(left) or 'a process'}, which had hardly computed for {idle:.0f} s"
                return Leftovers(f"{note}. {ADVICE}", fails_job=True)
            self.stopped.wait(gap := min(1.5 * gap, LONGEST_GAP_SECONDS, GRACE_SECONDS / 30))
        return Leftovers()

    def _are_daemons(self, pids: list[int]) -> bool:
        if not daemons.have_detached(pids, self.sessions):
            return False
        return daemons.can_do_no_more(pids, self.may_have_alarm)


def _excused(pids: list[int]) -> Leftovers:
    return Leftovers(f"killed {names}, which outlived the command" if (names := _names(pids)) else "")


class _Activity:
    def __init__(self) -> None:
        self._since = 0.0  # of this stretch, of which a grace period has several
        self._used: dict[int, float] = {}  # by each process, at its start
        self._is_restless = True  # some thread was runnable at each look, though the owner may leave no CPU

    def has_computed(self, pids: list[int], now: float) -> "bool | None":
        """In the stretch that ends now. None in the middle of one."""
        states = (each["State"][0] for pid in pids for each in process_tree.thread_statuses(pid))
        self._is_restless &= any(state in "RD" for state in states)
        if (seconds := now - self._since) < GRACE_SECONDS / 6:
            return None
        used = {pid: process_tree.cpu_seconds(pid) for pid in pids}
        spent = sum(max(used[pid] - self._used.get(pid, used[pid] * (not self._since)), 0) for pid in used)
        has_computed = self._is_restless or spent / IDLE_SHARE > seconds
        self._since, self._used, self._is_restless = now, used, True
        return has_computed


def _names(pids: list[int]) -> str:
    statuses = (process_tree.read_fields(f"/proc/{process_tree.living_thread(pid)}/status") for pid in pids)
    names = sorted({each["Name"] for each in statuses if each and each["State"][0] != "Z"})
    more = f" and {len(names) - MOST_NAMED} more" if len(names) > MOST_NAMED else ""
    return ", ".join(names[:MOST_NAMED]) + more

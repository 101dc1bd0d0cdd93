"""A job ends when all of its processes have. If the host must kill one, the job does not succeed.

Only a daemon is excused: it has left the command's session and its output, and so says that nobody awaits it.
"""

import os
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass

from tidepool import process_tree

GRACE_SECONDS = 30.0  # for idle daemons, and for all that a failed command leaves
TRICKLE_SECONDS = 3600.0  # for any other process that hardly computes
IDLE_SHARE = 0.05  # of a core
LONGEST_GAP_SECONDS = 0.1
LONGEST_STEP_SECONDS = 1.0  # beyond that we were paused, and perhaps the job too
MOST_NAMED = 5


@dataclass(frozen=True)
class Leftovers:
    note: str = ""  # which names them
    is_output_cut: bool = False  # so the job cannot count as finished

    @staticmethod
    def after_grace(
        pids: Callable[[], list[int]],
        stopped: threading.Event,
        has_failed: bool,
        session: int,
        is_held: Callable[[], bool],
        on_work: Callable[[], object] = int,
    ) -> "Leftovers":
        """Blocks. `session` is the command's. No time counts while the host holds them up."""
        activity, gap, looked_at = _Activity(), 0.001, time.monotonic()
        waited = computed_at = 0.0
        while left := pids() or pids():  # one pass can miss an orphan on its way to a new parent
            before, looked_at = looked_at, time.monotonic()
            if not is_held():
                waited += min(looked_at - before, LONGEST_STEP_SECONDS)
                if not has_failed and activity.has_computed(left, waited):
                    computed_at = waited
                    on_work()
            idle = waited - computed_at
            if idle >= GRACE_SECONDS and (has_failed or all(_is_daemon(pid, session) for pid in left)):
                return Leftovers(_note(left, f"idle for {idle:.0f} s"))
            if idle >= TRICKLE_SECONDS or stopped.is_set():
                return Leftovers(_note(left, f"still there {waited:.0f} s"), is_output_cut=True)
            stopped.wait(gap := min(1.5 * gap, LONGEST_GAP_SECONDS, GRACE_SECONDS / 30))
        return Leftovers()


def _is_daemon(pid: int, session: int) -> bool:
    folder = f"/proc/{process_tree.living_thread(pid)}"
    status = process_tree.read_fields(f"{folder}/status")
    if status.get("State", "Z")[0] == "Z":
        return True
    return int(status["NSsid"].split()[-1]) != session and not any(
        _leads_somewhere(f"{folder}/fd/{number}") for number in (1, 2)
    )


def _leads_somewhere(link: str) -> bool:
    try:
        return os.readlink(link) != os.devnull
    except OSError:  # it is closed, or the process is undumpable, as agents of keys are
        return False


class _Activity:
    def __init__(self) -> None:
        self._since = 0.0  # of this stretch, of which a grace period has several
        self._used: dict[int, float] = {}  # by each process, at its start
        self._is_restless = True  # some thread was runnable at each look, though the owner may leave no CPU

    def has_computed(self, pids: list[int], now: float) -> bool:
        states = (each["State"][0] for pid in pids for each in process_tree.thread_statuses(pid))
        self._is_restless &= any(state in "RD" for state in states)
        if (seconds := now - self._since) < GRACE_SECONDS / 6:
            return False
        used = {pid: process_tree.cpu_seconds(pid) for pid in pids}
        spent = sum(max(used[pid] - self._used.get(pid, used[pid] * (not self._since)), 0) for pid in used)
        has_computed = self._is_restless or spent / IDLE_SHARE > seconds
        self._since, self._used, self._is_restless = now, used, True
        return has_computed


def _note(pids: list[int], state: str) -> str:
    statuses = (process_tree.read_fields(f"/proc/{process_tree.living_thread(pid)}/status") for pid in pids)
    names = sorted({each["Name"] for each in statuses if each and each["State"][0] != "Z"})
    return (
        f"killed {', '.join(names[:MOST_NAMED]) or 'a process'}, {state} after the command had ended. "
        "Have it `wait` for what it starts, or `kill` that"
    )

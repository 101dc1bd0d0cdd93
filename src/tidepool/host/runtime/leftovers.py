"""Processes that outlive the job's command get a grace period, and are then killed.

One that may hold some of the job's output gets longer. If it shows that it does, the job fails without it.
"""

import fcntl
import os
import select
import stat
import termios
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

from tidepool import process_tree
from tidepool.model.job_paths import SCRATCH, WORK

GRACE_SECONDS = 30.0
FILTER_SECONDS = 600.0
IDLE_SHARE = 0.05  # of a core: more than a monitor takes
LONGEST_GAP_SECONDS = 0.1
MOST_NAMED = 5


@dataclass(frozen=True)
class Leftovers:
    note: str = ""  # which names them
    is_output_cut: bool = False  # so the job cannot count as finished

    @staticmethod
    def after_grace(pids: Callable[[], list[int]], stopped: threading.Event) -> "Leftovers":
        """Blocks. The first of `pids` is process 1."""
        began, gap = time.monotonic(), 0.001
        filters: list[int] = []
        used: dict[int, float] = {}  # by each when it was first seen
        restless = pids()[1:]  # so far runnable at every look, though the owner may leave them no CPU
        while left := pids()[1:]:
            restless = list(filter(_is_runnable, restless))
            used |= {pid: process_tree.cpu_seconds(pid) for pid in left if pid not in used}
            if (waited := time.monotonic() - began) >= GRACE_SECONDS or stopped.is_set():
                are_busy = bool(restless) or (
                    sum(process_tree.cpu_seconds(pid) - used[pid] for pid in left) > IDLE_SHARE * waited
                )
                filters = [pid for pid in left if _is_unfinished_filter(pid, are_busy)]
                may_print = filters or any(map(_may_yet_print, left))
                if not may_print or waited >= FILTER_SECONDS or stopped.is_set():
                    break
            stopped.wait(gap := min(1.5 * gap, LONGEST_GAP_SECONDS))
        else:
            return Leftovers()
        names = {process_tree.read_fields(f"/proc/{pid}/status").get("Name", "?") for pid in filters or left}
        note = f"killed {', '.join(sorted(names)[:MOST_NAMED])}, still "
        note += f"{'behind a pipe' if filters else 'there'} {waited:.0f} s after the command had ended"
        return Leftovers(f"{note}. Have it `wait` for what it starts, or `kill` that", bool(filters))


def _is_runnable(pid: int) -> bool:
    return process_tree.read_fields(f"/proc/{pid}/status").get("State", "").startswith(("R", "D"))


def _is_unfinished_filter(pid: int, is_busy: bool) -> bool:
    """It is fed by a pipe, and has unread input, a file open in /work, or work in hand that it can print."""
    folder = f"/proc/{process_tree.living_thread(pid)}/fd"
    with suppress(OSError):
        links = [f"{folder}/{number}" for number in os.listdir(folder)]
        writes = any(map(_writes_a_result, links))
        if inputs := list(filter(_is_piped_input, links)):
            return writes or any(map(_has_unread, inputs)) or (is_busy and _has_reader(f"{folder}/1"))
        return is_busy and writes  # it may have closed its input
    return False


def _may_yet_print(pid: int) -> bool:
    """A filter that sleeps on what it has read looks like a monitor that inherited a drained pipe."""
    folder = f"/proc/{process_tree.living_thread(pid)}/fd"
    with suppress(OSError):
        is_fed = any(_is_piped_input(f"{folder}/{number}") for number in os.listdir(folder))
        return is_fed and _has_reader(f"{folder}/1")
    return False


def _is_piped_input(link: str) -> bool:
    """Its stdin, or a FIFO of the job's that it only reads. Other pipes are mostly a program's own."""
    with suppress(OSError):
        is_named = os.readlink(link).startswith((WORK, *SCRATCH))
        is_input = link.endswith("/0") or (is_named and not os.lstat(link).st_mode & stat.S_IWUSR)
        return is_input and stat.S_ISFIFO(os.stat(link).st_mode)
    return False


def _has_unread(link: str) -> bool:
    with open(os.open(link, os.O_RDONLY | os.O_NONBLOCK), "rb", buffering=0) as pipe:
        return any(fcntl.ioctl(pipe, termios.FIONREAD, bytes(4)))


def _has_reader(link: str) -> bool:
    if not stat.S_ISFIFO(os.stat(link).st_mode):
        return False
    with open(os.open(link, os.O_WRONLY | os.O_NONBLOCK), "wb", buffering=0) as pipe:
        (errors := select.poll()).register(pipe, 0)
        return not errors.poll(0)


def _writes_a_result(link: str) -> bool:
    with suppress(OSError):
        return bool(os.lstat(link).st_mode & stat.S_IWUSR) and os.readlink(link).startswith(f"{WORK}/")
    return False

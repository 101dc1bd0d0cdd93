"""Processes that outlive the job's command get one grace period, whatever they are, and are then killed."""

import fcntl
import os
import stat
import termios
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

from tidepool import process_tree
from tidepool.model.job_paths import WORK

GRACE_SECONDS = 30.0
LONGEST_GAP_SECONDS = 0.1
MOST_NAMED = 5


@dataclass(frozen=True)
class Leftovers:
    note: str = ""  # which names them
    is_output_cut: bool = False  # so the job cannot count as finished

    @staticmethod
    def after_grace(pids: Callable[[], list[int]], stopped: threading.Event) -> "Leftovers":
        """Blocks. The first of `pids` is process 1."""
        deadline, gap = time.monotonic() + GRACE_SECONDS, 0.001
        while (left := pids()[1:]) and time.monotonic() < deadline and not stopped.wait(gap):
            gap = min(1.5 * gap, LONGEST_GAP_SECONDS)
        if not left:
            return Leftovers()
        filters = [pid for pid in left if _is_unfinished_filter(pid)]
        names = {process_tree.read_fields(f"/proc/{pid}/status").get("Name", "?") for pid in filters or left}
        note = f"killed {', '.join(sorted(names)[:MOST_NAMED])}, still "
        note += f"{'behind a pipe' if filters else 'there'} {GRACE_SECONDS:g} s after the command had ended"
        return Leftovers(f"{note}. Have it `wait` for what it starts, or `kill` that", bool(filters))


def _is_unfinished_filter(pid: int) -> bool:
    """Its stdin is a pipe, and it has yet to read all of that, or to close a file that it writes in /work."""
    folder = f"/proc/{process_tree.living_thread(pid)}/fd"
    with suppress(OSError):
        if stat.S_ISFIFO(os.stat(f"{folder}/0").st_mode):
            with open(os.open(f"{folder}/0", os.O_RDONLY | os.O_NONBLOCK), "rb", buffering=0) as pipe:
                has_unread = any(fcntl.ioctl(pipe, termios.FIONREAD, bytes(4)))
            return has_unread or any(_writes_a_result(f"{folder}/{number}") for number in os.listdir(folder))
    return False


def _writes_a_result(link: str) -> bool:
    with suppress(OSError):
        return bool(os.lstat(link).st_mode & stat.S_IWUSR) and os.readlink(link).startswith(f"{WORK}/")
    return False

"""Processes that outlive the job's command get one grace period, whatever they are, and are then killed."""

import os
import stat
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

from tidepool import process_tree
from tidepool.host.runtime import usage
from tidepool.model.job_paths import WORK

GRACE_SECONDS = 30.0
LONGEST_GAP_SECONDS = 0.1
MOST_NAMED = 5


@dataclass(frozen=True)
class Leftovers:
    note: str = ""  # which names them
    were_at_work: bool = False  # so the job's results may be incomplete

    @staticmethod
    def after_grace(pids: Callable[[], list[int]], stopped: threading.Event) -> "Leftovers":
        """Blocks. The first of `pids` is process 1."""
        deadline, gap = time.monotonic() + GRACE_SECONDS, 0.001
        while (left := pids()[1:]) and time.monotonic() < deadline and not stopped.wait(gap):
            gap = min(1.5 * gap, LONGEST_GAP_SECONDS)
        if not left:
            return Leftovers()
        working = [pid for pid in left if _is_at_work(pid)]
        names = {process_tree.read_fields(f"/proc/{pid}/status").get("Name", "?") for pid in working or left}
        note = f"killed {', '.join(sorted(names)[:MOST_NAMED])}, still "
        note += f"{'at work' if working else 'there'} {GRACE_SECONDS:g} s after the command had ended"
        return Leftovers(f"{note}. Have it `wait` for what it starts, or `kill` that", bool(working))


def _is_at_work(pid: int) -> bool:
    """Unless it is asleep, writes none of the results, and has no pipe that the job could have fed it by."""
    if any(each["State"][0] in "RD" for each in process_tree.thread_statuses(pid)):
        return True
    folder, read, written = f"/proc/{process_tree.living_thread(pid)}/fd", set(), set()
    try:
        numbers = os.listdir(folder)
    except OSError as error:
        return isinstance(error, PermissionError)
    for link in (f"{folder}/{number}" for number in numbers):
        with suppress(OSError):
            rights, file = os.lstat(link).st_mode, os.stat(link)
            if rights & stat.S_IWUSR and file.st_nlink and os.readlink(link).startswith(f"{WORK}/"):
                return True
            if stat.S_ISFIFO(file.st_mode) and rights & stat.S_IWUSR:
                written.add(file.st_ino)
            elif stat.S_ISFIFO(file.st_mode):
                read.add(file.st_ino)
    return bool(read - written or usage.mapped_for_writing([pid]))

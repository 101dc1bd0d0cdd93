"""Lets filters finish once the job's command has exited, such as the `gzip` of `exec > >(gzip >log.gz)`.

Whatever else was left running is killed, which also gives the filters the end of their input.
"""

import os
import signal
import stat
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from tidepool import process_tree
from tidepool.host.runtime.folders import walk
from tidepool.host.runtime.safe_points.processes import Job, Process, is_in_background, reads_from
from tidepool.model.job_paths import TMP, WORK

STARTING_SECONDS = 1.0  # for a process that is running: it may be a filter that has no input open yet
IDLE_SECONDS = 15.0  # after which what neither runs nor has anything to read is taken for no filter
TICKING_SHARE = 0.05  # of a core: one that takes less, and was never seen to read, only keeps time
LONGEST_SECONDS = 600.0
LONGEST_GAP_SECONDS = 0.1


class Lingering:
    """For one run of the command. Both methods block."""

    def __init__(self, pids: Callable[[], list[int]]) -> None:
        self._pids = pids
        self._filters: set[int] = set()  # have had an input, though they may have closed it
        self._closed: set[int] = set()  # were found without a stdin
        self._readers: set[int] = set()  # were seen to take from the input that they still have

    def look(self) -> None:
        """Now and then, while the command runs."""
        if len(pids := self._pids()) > 2:
            with suppress(OSError):
                self._note(Job(pids))

    def finish_filters(self, stopped: threading.Event) -> str:
        """Says what is still at work if it has to give up."""
        began = active_at = needed_at = worked_at = time.monotonic()
        earlier: object = None
        gap, worked, unread = 0.001, 0.0, dict[int, int]()
        while not stopped.is_set() and (job := Job(self._pids())):
            now, filters = time.monotonic(), self._note(job)
            spared = filters | job.descendants(filters) | job.ancestors(filters)
            threads = {pid: process.threads() for pid, process in job.items()}
            others = job.keys() - spared
            are_asleep = all(thread.is_asleep for pid in others for thread in threads[pid])
            if filters:
                needed_at = now
                for pid in others if are_asleep or now - began > STARTING_SECONDS else ():
                    process_tree.send_signal(pid, signal.SIGKILL)
            elif (are_asleep and threads == earlier) or now - needed_at > STARTING_SECONDS:
                break
            before, unread = unread, {pid: job[pid].unread(0) for pid in filters if 0 in job[pid].reading()}
            self._readers |= {pid for pid in unread if unread[pid] < before.get(pid, 0)}
            is_still, earlier = threads == earlier, threads
            active_at = active_at if is_still else now
            uses = sum(map(_cpu_seconds, spared))
            if self._readers & spared or not 0 <= uses - worked < TICKING_SHARE * IDLE_SECONDS:
                worked, worked_at = uses, now
            if all(each.is_asleep for pid in spared for each in threads[pid]):
                # A timer may end any wait, and a filter would then read what it has left.
                still_enough = LONGEST_SECONDS - IDLE_SECONDS if any(unread.values()) else IDLE_SECONDS
                is_idle = now - active_at > still_enough and not (
                    any(unread.values()) and self._readers & spared
                )
                only_ticks = now - worked_at > IDLE_SECONDS and active_at > worked_at + IDLE_SECONDS / 2
                if is_idle or only_ticks:
                    break
            if filters and now - began > LONGEST_SECONDS:
                name, minutes = job[min(filters)].name, LONGEST_SECONDS / 60
                return f"{name} was still at work on its output {minutes:g} minutes after it exited"
            stopped.wait(gap)
            gap = min(1.5 * gap, LONGEST_GAP_SECONDS)
        return ""

    def _note(self, job: Job) -> set[int]:
        fed = {pid for pid, process in job.items() if _has_input(process)}
        reading = {
            pid for pid in fed if any(reads_from(each, job[pid].reading()) for each in job[pid].threads())
        }
        self._readers = (self._readers | reading) & fed
        closed = {pid for pid in job.keys() - self._closed if _has_no_stdin(job[pid])}
        self._closed = (self._closed & job.keys()) | closed
        self._filters &= job.keys()
        self._filters |= {pid for pid in fed if _has_input(job[pid], but_own_pipes=True)}
        self._filters |= {pid for pid in job if _names_a_fifo(job[pid])} | set(filter(_could_be_fed, closed))
        return self._filters | fed


def _cpu_seconds(pid: int) -> float:
    """With that of the children that it has collected."""
    with suppress(OSError):
        ticks = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[11:15]
        return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")
    return 0.0


def _has_no_stdin(process: Process) -> bool:
    with suppress(OSError):
        numbers = os.listdir(f"/proc/{process.pid}/fd")
        return process.ends is not None and bool(numbers) and "0" not in numbers
    return False


def _could_be_fed(pid: int) -> bool:
    """A script gives its output to what it has started with `&` only through a FIFO."""
    with suppress(OSError):
        files = (file for folder in (TMP, WORK) for _, file in walk(Path(f"/proc/{pid}/root{folder}")))
        return not is_in_background(pid) or any(stat.S_ISFIFO(file.st_mode) for file in files)
    return True


def _names_a_fifo(process: Process) -> bool:
    """Among its arguments, and one that it does not write."""
    for word in process.command[1:]:
        with suppress(OSError):
            start = f"/proc/{process.pid}/{'root' if word.startswith('/') else 'cwd'}"
            if stat.S_ISFIFO((file := os.lstat(f"{start}/{word}")).st_mode):
                return ("fifo", (file.st_dev, file.st_ino)) not in process.writing().values()
    return False


def _has_input(process: Process, but_own_pipes: bool = False) -> bool:
    """A pipe that it can also write never ends, as with the queue of a pool of workers."""
    own = set(process.writing().values())
    return any(
        number == 0
        or (channel not in own and (channel.kind != "pipe" or (not but_own_pipes and process.unread(number))))
        for number, channel in process.reading().items()
    )

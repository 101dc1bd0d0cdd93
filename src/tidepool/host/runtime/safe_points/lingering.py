"""Lets filters finish once the job's command has exited, such as the `gzip` of `exec > >(gzip >log.gz)`.

Whatever else was left running is killed, which also gives the filters the end of their input.
"""

import signal
import threading
import time
from collections.abc import Callable

from tidepool import process_tree
from tidepool.host.runtime.safe_points.processes import Job, Process

STARTING_SECONDS = 1.0  # for a process that is running: it may be a filter that has no input open yet
IDLE_SECONDS = 15.0  # after which what neither runs nor has anything to read is taken for no filter
LONGEST_SECONDS = 600.0
LONGEST_GAP_SECONDS = 0.1


def finish_filters(pids: Callable[[], list[int]], stopped: threading.Event) -> str:
    """Blocks. Says what is still at work if it has to give up."""
    began = active_at = needed_at = time.monotonic()
    filters: set[int] = set()
    earlier: object = None
    gap = 0.001
    while not stopped.is_set() and (job := Job(pids())):
        now = time.monotonic()
        filters = (filters & job.keys()) | {pid for pid, process in job.items() if _has_input(process)}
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
        if threads != earlier or any(job[pid].unread(0) for pid in filters if 0 in job[pid].reading()):
            earlier, active_at = threads, now
        elif now - active_at > IDLE_SECONDS and all(
            each.is_asleep for pid in spared for each in threads[pid]
        ):
            break
        if filters and now - began > LONGEST_SECONDS:
            name = job[min(filters)].name
            return f"{name} was still at work on its output {LONGEST_SECONDS / 60:g} minutes after it exited"
        stopped.wait(gap)
        gap = min(1.5 * gap, LONGEST_GAP_SECONDS)
    return ""


def _has_input(process: Process) -> bool:
    """A pipe that it can also write never ends, as with the queue of a pool of workers."""
    own = set(process.writing().values())
    return any(
        number == 0 or (channel not in own and (channel.kind != "pipe" or process.unread(number)))
        for number, channel in process.reading().items()
    )

"""Waits at a safe point until the rest of the job has come to rest, or says why it must be declined.

The offer speaks for the process that makes it, and for its ancestors and descendants. Two things can still
make a checkpoint wrong: workers beside it that make offers of their own and are between two, and output that
is in a pipe or in a filter's memory.
"""

import os
import threading
import time
from collections.abc import Callable
from typing import NamedTuple

from tidepool.host.runtime.safe_points import filters
from tidepool.host.runtime.safe_points.emptied_logs import logs_of
from tidepool.host.runtime.safe_points.processes import (
    Channel,
    Job,
    Offerers,
    Process,
    is_at_work,
    polls,
    reads_from,
    waits_for_others,
)

FIRST_PATIENCE_SECONDS = 2.0  # for any progress. It doubles whenever it runs out
LONGEST_PATIENCE_SECONDS = 300.0
WAITING_SHARE = 0.02  # of the job's time, which waits that end in vain may take
SHORT_PATIENCE_SECONDS = 0.1  # once they have taken that
LONE_SECONDS = 3.0  # of repeated offers, after which a process has waited for any that would join it
BRIEF_SECONDS = 1.0
LONGEST_GAP_SECONDS = 0.05


class Obstacle(NamedTuple):
    reason: str
    distance: tuple[int, int] = (0, 0)  # workers and bytes that are awaited
    is_lasting: bool = False


class Wariness(NamedTuple):
    """Whether to wait for processes that have never offered. All of a script's helpers look alike."""

    of_programs: bool
    of_shells: bool


class Settling:
    """`settle` blocks until `stop` at the latest."""

    def __init__(self, is_restart_file: Callable[[bytes], bool]) -> None:
        self._is_restart_file = is_restart_file
        self._patience = FIRST_PATIENCE_SECONDS
        self._impatient_until = 0.0
        self._stopped = threading.Event()

    def stop(self) -> None:
        self._stopped.set()

    def settle(
        self,
        pids: Callable[[], list[int]],
        waiting: Callable[[], set[int]],
        history: Offerers,
        drain: Callable[[], object],
        is_provisional: bool,
    ) -> str:
        """Why the safe point must be declined, or nothing. `drain` empties the job's stdout and stderr.

        A provisional checkpoint is dropped if another worker turns up, so none is long awaited.
        """
        began = progress_at = time.monotonic()
        is_patient = began >= self._impatient_until
        patience, gap = self._patience if is_patient else SHORT_PATIENCE_SECONDS, 0.0005
        nearest: tuple[int, int] | None = None
        earlier: object = None
        while not self._stopped.is_set():
            offerers = waiting()
            if len(alive := pids()) <= 2:
                return self._lost_log(offerers) if offerers or len(alive) < 2 else _LEFT.reason
            is_early = time.monotonic() - began < min(BRIEF_SECONDS, patience / 2)
            wary = Wariness(of_programs=is_early or not is_provisional, of_shells=is_early)
            obstacle, stillness = _look(job := Job(alive), offerers, history, drain, wary)
            if not obstacle and (not stillness or stillness == earlier) and offerers <= waiting():
                return self._lost_log(offerers | job.ancestors(offerers & job.keys()) | stillness.keys())
            if obstacle and obstacle.is_lasting:
                return obstacle.reason
            earlier, now = stillness, time.monotonic()
            if obstacle and any(obstacle.distance) and (nearest is None or obstacle.distance < nearest):
                nearest, progress_at = obstacle.distance, now
            if now - progress_at > patience:
                if is_patient:
                    self._patience = min(2 * patience, LONGEST_PATIENCE_SECONDS)
                    self._impatient_until = now + (now - began) / WAITING_SHARE
                return obstacle.reason if obstacle else "Its output never stops moving through its pipes."
            if obstacle:
                self._stopped.wait(gap)
                gap = min(1.5 * gap, LONGEST_GAP_SECONDS)
        return ""

    def _lost_log(self, writers: set[int]) -> str:
        for log in (log for pid in writers for log in logs_of(pid)):
            if not self._is_restart_file(os.fsencode(log)):
                return (
                    f"Its output goes to {log[-60:]!r}, which the command would empty after a restore. "
                    "Append to it, with `>>`, `2>>` or `tee -a`."
                )
        return ""


_LEFT = Obstacle("The process that offered a safe point did not wait for the answer.", is_lasting=True)


def _look(
    job: Job, offerers: set[int], history: Offerers, drain: Callable[[], object], wary: Wariness
) -> tuple[Obstacle | None, dict[int, list[int]]]:
    """Data may move while we look, so this counts only if the next finds that no filter has run since."""
    if not offerers:
        return _LEFT, {}
    for process in job.values():
        if process.ends is None:
            return Obstacle(f"{process.name} hides its descriptors, so it may have output in transit."), {}
    offerers &= job.keys()
    ancestors = job.ancestors(offerers)
    family = offerers | ancestors | job.descendants(offerers)
    commands = [job[pid].command for pid in offerers if job[pid].name not in filters.SHELLS]
    twins = {pid for pid in job.keys() - family if job[pid].command in commands}
    workers = {pid for pid in job.keys() - offerers - ancestors if pid in history.counts}
    found = filters.downstream(job, offerers, twins, family | twins | workers)
    strangers = job.keys() - family - found.keys() - filters.upstream(job, offerers)[1]
    awaited = workers | _likely_workers(job, offerers, workers, strangers, history, wary)
    busy = [job[pid] for pid in awaited if not _is_idle(job[pid])]
    others = [job[pid] for pid in ancestors - offerers if pid in history.themselves]
    suspects = (history.suspects & job.keys()) - offerers - ancestors - found.keys()
    others += [job[pid] for pid in (suspects | job.descendants(suspects)) - offerers - found.keys()]
    if busy := busy + [other for other in others if any(map(is_at_work, other.threads()))]:
        reason = f"Its workers do not offer safe points together: {busy[0].name} goes on while another waits."
        return Obstacle(reason, (len(busy), 0)), {}
    if found:
        drain()
    stillness = {pid: [thread.switches for thread in job[pid].threads()] for pid in found}
    unread = {pid: sum(map(job[pid].unread, _descriptors(job[pid], found[pid]))) for pid in found}
    known = offerers | ancestors | twins | workers | found.keys()
    obstacles = [each for pid in found if (each := _judge(job, job[pid], found, known, unread[pid]))]
    if obstacles:
        worst = max(obstacles, key=lambda each: each.is_lasting)
        return worst._replace(distance=(0, sum(unread.values()))), {}
    return None, stillness


def _likely_workers(
    job: Job, offerers: set[int], workers: set[int], strangers: set[int], history: Offerers, wary: Wariness
) -> set[int]:
    """Those that have never offered, but run the same program, and may be on their way to a first offer."""
    now, lineage = time.monotonic(), offerers | job.ancestors(offerers)
    shared = job.ancestors(workers) | {
        pid for pid in lineage - offerers if len(offerers & job.descendants([pid])) > 1
    }
    for pid in lineage - shared:  # whose counts are of one worker's offers
        if history.counts.get(pid, 0) > 1 and now - history.first_at.get(pid, now) >= LONE_SECONDS:
            return set()
    names = {job[pid].name for pid in offerers if wary.of_programs} - filters.SHELLS
    if wary.of_shells:
        names |= {job[pid].name for pid in lineage} & filters.SHELLS
    return {pid for pid in strangers if job[pid].name in names}


def _is_idle(worker: Process) -> bool:
    """As a pool's worker is while it has no task."""
    return not worker.children and all(map(waits_for_others, worker.threads()))


def _descriptors(process: Process, channels: set[Channel]) -> list[int]:
    return [number for number, channel in process.reading().items() if channel in channels]


def _judge(
    job: Job, process: Process, found: dict[int, set[Channel]], known: set[int], unread: int
) -> Obstacle | None:
    """A child that is not `known` may be at work on what its parent has read."""
    name, inputs, threads = process.name, found[process.pid], process.threads()
    descriptors = _descriptors(process, inputs)
    behind = Obstacle(f"Its output goes through {name}, which is not waiting for more.")
    if not threads or not all(thread.is_asleep for thread in threads):
        return behind
    if filters.LAUNCHERS.fullmatch(name):
        return behind if unread else None
    if not any(reads_from(thread, descriptors) or polls(thread) for thread in threads):
        # It may only have passed its input on to a child, which is judged in its turn.
        is_wrapper = any(found.get(pid, set()) & inputs for pid in job.descendants([process.pid]))
        return None if is_wrapper else behind
    if not filters.passes_all_on(process, threads, descriptors):
        reason = (
            f"Its output goes through {name}, which may keep some back. Write to stdout or a file directly, "
            f"or give {name} {filters.VOUCHED} if it writes out all that it reads."
        )
        # A loop may only be running a command on one line, and waiting for what that prints.
        is_passing = process.parent in found or any(child in found for child in process.children)
        return Obstacle(reason, is_lasting=not is_passing)
    return behind if unread or not known.issuperset(process.children) else None

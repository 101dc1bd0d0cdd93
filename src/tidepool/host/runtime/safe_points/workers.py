"""Judges whether the workers that are not held at an offer are at rest.

One is if it waits for others and has written nothing since its own last offer, as a restore then finds it as
that offer left it. A pool's worker has also returned its result by then, so its wait for a task is excused.
"""

import time
from typing import NamedTuple

from tidepool import process_tree
from tidepool.host.runtime.freezer.calls import READS
from tidepool.host.runtime.safe_points import filters, processes
from tidepool.host.runtime.safe_points.history import Offerers, is_in_background, speakers, speaks_for
from tidepool.host.runtime.safe_points.processes import (
    Channel,
    Job,
    Process,
    is_at_work,
    is_passive,
    waits_for_others,
)

LONE_SECONDS = 3.0  # of repeated offers, after which a worker has waited for any that would join it
ANSWER_BYTES = 1


class Wariness(NamedTuple):
    """Whether to wait for those that have never offered. All of a script's helpers look alike."""

    of_programs: bool
    of_helpers: bool


class Workers:
    """One look at a job, in which `offerers` are held."""

    def __init__(self, job: Job, offerers: set[int], history: Offerers, wary: Wariness) -> None:
        self._job, self._offerers, self._history, self._wary = job, offerers, history, wary
        self._ancestors, self._held = job.ancestors(offerers), speakers(offerers)
        self.known = {pid for pid in job.keys() - offerers - self._ancestors if pid in history.counts}
        self.resting: set[int] = set()  # the processes that must not stir before the job is frozen
        self.resting_threads: set[tuple[int, int]] = set()

    def busy(self, strangers: set[int], downstream: set[int]) -> list[str]:
        """By name. `strangers` are no kin of the offerers, and are not in their pipelines."""
        job, history, offerers = self._job, self._history, self._offerers
        likely = self._likely(strangers)
        busy = {pid for pid in self.known if not self._is_at_rest(job[pid])}
        busy |= {pid for pid in likely - self._ancestors if not self._is_at_rest(job[pid])}
        parents = {pid for pid in self._ancestors - self._held if pid in history.beside or pid in likely}
        busy |= {pid for pid in parents if not self._only_waits(job[pid], strangers, pid in likely)}
        suspects = (history.suspects & job.keys()) - offerers - self._ancestors - downstream
        suspects = (suspects | job.descendants(suspects)) - offerers - downstream
        busy |= {pid for pid in suspects if any(map(is_at_work, job[pid].threads()))}
        self.resting |= self.known | likely | parents | suspects
        threads = [f"a thread of {job[pid].name}" for pid in offerers for _ in self._busy_threads(job[pid])]
        return [job[pid].name for pid in busy] + threads

    def _likely(self, strangers: set[int]) -> set[int]:
        """Those that have never offered, but run the same program, and may be on their way to it."""
        job, offerers, history = self._job, self._offerers, self._history
        lineage = offerers | self._ancestors
        shared = job.ancestors(self.known) | {
            pid for pid in lineage - offerers if len(offerers & job.descendants([pid])) > 1
        }
        for pid in lineage - shared:  # whose counts are of one worker's offers
            if _is_lone(history.counts.get(pid, 0), history.first_at.get(pid, time.monotonic())):
                return set()
        names = {job[pid].name for pid in offerers if self._wary.of_programs} - filters.SHELLS
        likely = {pid for pid in strangers if job[pid].name in names}
        for pid in (job.descendants(offerers) | self._ancestors) - offerers:
            is_fork = job[pid].name in names and any(
                job[pid].command == job[each].command for each in offerers
            )
            if is_fork and processes.traffic(pid).written and any(map(is_at_work, job[pid].threads())):
                likely.add(pid)
        shells = {job[pid].name for pid in lineage} & filters.SHELLS
        scripts = {
            job[pid].name for pid in map(speaks_for, offerers) if pid in job and self._wary.of_programs
        }
        for pid in strangers | (self._ancestors - self._held):
            name = job[pid].name
            if name in shells and (
                self._wary.of_helpers or (name in scripts and processes.traffic(pid).written)
            ):
                likely.add(pid)
        return likely

    def _is_at_rest(self, worker: Process) -> bool:
        if not _is_idle(worker):
            return False
        mark = self._history.marks.get(worker.pid, processes.Traffic())
        now = processes.traffic(worker.pid)
        if now.written <= mark.written:
            return True
        if not (queues := self._queues_of(worker)):
            return False
        counts_reads = all(thread.call.name in ("read", "futex") for thread in worker.threads())
        has_only_answered = (
            counts_reads and now.read <= mark.read + ANSWER_BYTES and now.writes <= mark.writes + 1
        )
        return has_only_answered or not self._may_be_fed(queues)

    def _queues_of(self, worker: Process) -> set[Channel]:
        """Where it waits for a task, if it can return results. All but one of a pool's wait for a lock."""
        if not worker.writing().keys() - {1, 2}:
            return set()
        awaited = _awaited_by(worker) or {
            each for reader in self._job.values() for each in _awaited_by(reader)
        }
        return awaited.intersection(channel for number, channel in worker.reading().items() if number)

    def _may_be_fed(self, queues: set[Channel]) -> bool:
        """If so it can still come to an offer. If not, it has done its last task, as if it had exited."""
        job = self._job
        writers = {pid for pid in job.keys() - self._held if queues.intersection(job[pid].writing().values())}
        writers -= self.known
        writers |= filters.upstream(job, writers)[1]
        self.resting |= writers
        return not all(is_passive(thread) for pid in writers for thread in job[pid].threads())

    def _only_waits(self, parent: Process, strangers: set[int], is_likely: bool) -> bool:
        """An offer speaks for its ancestors, but not for one that has taken steps of its own beside it."""
        job, threads = self._job, parent.threads()
        if any(map(is_at_work, threads)):
            return False
        beside = self._history.beside.get(parent.pid, set())
        if not (is_likely or beside & (self._ancestors | self._offerers)):
            return True
        steps = strangers.intersection(parent.children) - beside - self.known
        if parent.name in filters.SHELLS and not is_in_background(parent.pid):
            steps = {pid for pid in steps if not is_in_background(pid)}
        if not all(_is_idle(job[pid]) for pid in steps):
            return False
        family = [parent.pid, *job.descendants([parent.pid] if parent.name not in filters.SHELLS else [])]
        own = {channel for pid in family for channel in job[pid].writing().values()}
        mark = self._history.marks.get(parent.pid, processes.Traffic())
        return _awaited_by(parent) <= own or processes.traffic(parent.pid).written <= mark.written

    def _busy_threads(self, process: Process) -> list[int]:
        known = self._history.threads.get(process.pid)
        if not (known and (held := set(known.held))):
            return []
        offered, busy = dict(known.offered), []
        is_wary = not any(
            _is_lone(offered[each].count, offered[each].first_at) for each in held & offered.keys()
        )
        for status in process_tree.thread_statuses(process.pid):
            if (number := int(status["Pid"])) in held:
                continue
            thread, written = (
                processes.thread_of(process.pid, status),
                processes.traffic(process.pid, number).written,
            )
            if offers := offered.get(number):
                # Other runtimes pass a worker from thread to thread, and do not say which have a task.
                is_excused = not known.are_described and thread.call.name not in READS
                is_clean = is_excused or written <= offers.mark.written
                is_resting = is_clean and (waits_for_others(thread) or (is_excused and is_passive(thread)))
            elif is_wary and self._is_likely_thread(number in known.alike, known.are_described, written):
                is_resting = is_passive(thread)
            else:
                continue
            busy += [] if is_resting else [number]
            self.resting_threads.add((process.pid, number))
        return busy

    def _is_likely_thread(self, is_alike: bool, is_described: bool, written: int) -> bool:
        return (
            is_alike and self._wary.of_programs if is_described else bool(written) and self._wary.of_helpers
        )


def _is_lone(count: int, first_at: float) -> bool:
    return count > 1 and time.monotonic() - first_at >= LONE_SECONDS


def _is_idle(worker: Process) -> bool:
    return not worker.children and all(map(waits_for_others, worker.threads()))


def _awaited_by(process: Process) -> set[Channel]:
    """The channels that its threads wait to read."""
    numbers = {thread.call.arguments[0] for thread in process.threads() if thread.call.name in READS}
    return {channel for number, channel in process.reading().items() if number in numbers}

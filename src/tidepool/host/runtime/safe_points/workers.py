"""Judges whether the workers that are not held at an offer are at rest.

One is if it waits for others and has written nothing since its own last offer, as a restore then finds it as
that offer left it. A pool's worker has also returned its result by then, so its wait for a task is excused.
Where the counters cannot tell, the others must have gone on without it.
"""

import time
from contextlib import suppress
from typing import NamedTuple

from tidepool import process_tree
from tidepool.host.runtime.freezer.calls import READS
from tidepool.host.runtime.safe_points import filters, processes
from tidepool.host.runtime.safe_points.history import Offerers, ThreadOffers, Threads, speakers, speaks_for
from tidepool.host.runtime.safe_points.processes import (
    Channel,
    Job,
    Process,
    Thread,
    is_at_work,
    is_in_background,
    is_passive,
    waits_for_mutex,
    waits_for_others,
)
from tidepool.model.job_paths import WORK

LONE_SECONDS = 3.0  # of repeated offers, after which a worker has waited for any that would join it
ANSWER_BYTES = 1
STEPS_ALONE = 2  # of each other worker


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
        is_clean = now.written <= mark.written
        is_left_behind = self._is_left_behind(self._history.latest.get(worker.pid, 0))
        if is_clean and (is_left_behind or not _maps_work(worker.pid)):
            return True
        if not (queues := self._queues_of(worker)) or self._waits_for_another_lock(worker):
            return False
        peers = (self._held & self._job.keys()) - self._job.ancestors([worker.pid])
        if not is_left_behind and any(
            queues.intersection(self._job[pid].writing().values()) for pid in peers
        ):
            return False  # it may wait for its neighbour's message
        counts_reads = all(thread.call.name in ("read", "futex") for thread in worker.threads())
        has_only_answered = (
            counts_reads and now.read <= mark.read + ANSWER_BYTES and now.writes <= mark.writes + 1
        )
        return has_only_answered or not self._may_be_fed(queues)

    def _waits_for_another_lock(self, worker: Process) -> bool:
        """Than that of a queue, if it has said where those are."""
        locks, calls = self._history.queue_locks.get(worker.pid), [each.call for each in worker.threads()[:1]]
        return bool(locks and any(name == "futex" and words[0] not in locks for name, words in calls))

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
        beside = self._history.beside.get(parent.pid, set())
        is_beside = bool(is_likely or beside & (self._ancestors | self._offerers))
        if any(map(is_at_work, threads)):  # as it is if it waits with a timeout
            return not is_beside and all(each.is_asleep for each in threads) and self._is_clean(parent.pid)
        if not is_beside:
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

    def _is_clean(self, pid: int) -> bool:
        """Whether its own threads have offered, and have written nothing since."""
        offered = self._history.threads.get(pid, Threads()).offered.items()
        return bool(offered) and all(
            processes.traffic(pid, thread).written <= offers.mark.written for thread, offers in offered
        )

    def _busy_threads(self, process: Process) -> list[int]:
        known = self._history.threads.get(process.pid)
        if not (known and (held := set(known.held))):
            return []
        offered, busy = dict(known.offered), []
        is_mapping = len(offered) > 1 and _maps_work(process.pid)
        is_wary = not any(
            _is_lone(offered[each].count, offered[each].first_at) for each in held & offered.keys()
        )
        for status in process_tree.thread_statuses(process.pid):
            if (number := int(status["Pid"])) in held:
                continue
            thread = processes.thread_of(process.pid, status)
            written = processes.traffic(process.pid, number).written
            if offers := offered.get(number):
                has_tool = bool(processes.children_of(process.pid, number) - offers.children)
                is_uncounted = is_mapping or processes.collected_by(process.pid) != offers.collected
                is_clean = written <= offers.mark.written and (
                    number in known.between_tasks or not is_uncounted
                )
                is_resting = not has_tool and self._thread_rests(thread, known, offers, is_clean, written)
            elif is_wary and self._is_likely_thread(number in known.alike, known.are_described, written):
                is_resting = is_passive(thread)
            else:
                continue
            busy += [] if is_resting else [number]
            self.resting_threads.add((process.pid, number))
        return busy

    def _thread_rests(
        self, thread: Thread, known: Threads, offers: ThreadOffers, is_clean: bool, written: int
    ) -> bool:
        """Other runtimes than Python pass a worker from thread to thread, and say nothing of tasks."""
        may_be_spare = not (known.are_described or thread.call.name in READS or waits_for_mutex(thread))
        is_parked = may_be_spare and is_passive(thread)
        if is_clean:
            is_parked |= may_be_spare and thread.call.name in ("futex", "resumed")  # with a timeout
            return is_parked or waits_for_others(thread)
        is_excusable = is_parked or (written <= offers.mark.written and waits_for_others(thread))
        return is_excusable and self._is_left_behind(offers.latest, len(known.offered))

    def _is_left_behind(self, latest: int, threads: int = 0) -> bool:
        """Whether the others have gone on without it, as they could not if it waited for them in mid-step."""
        return self._history.total - latest > STEPS_ALONE * (len(self.known | self._offerers) + threads)

    def _is_likely_thread(self, is_alike: bool, is_described: bool, written: int) -> bool:
        return (
            is_alike and self._wary.of_programs if is_described else bool(written) and self._wary.of_helpers
        )


def _is_lone(count: int, first_at: float) -> bool:
    return count > 1 and time.monotonic() - first_at >= LONE_SECONDS


def _maps_work(pid: int) -> bool:
    """No counter shows what it has written so."""
    with suppress(OSError):
        return any(path.startswith(f"{WORK}/".encode()) for path in processes.mapped_for_writing(pid))
    return False


def _is_idle(worker: Process) -> bool:
    return not worker.children and all(map(waits_for_others, worker.threads()))


def _awaited_by(process: Process) -> set[Channel]:
    """The channels that its threads wait to read."""
    numbers = {thread.call.arguments[0] for thread in process.threads() if thread.call.name in READS}
    return {channel for number, channel in process.reading().items() if number in numbers}

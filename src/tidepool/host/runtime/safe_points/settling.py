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

from tidepool import process_tree
from tidepool.host.runtime.freezer import calls
from tidepool.host.runtime.safe_points import filters
from tidepool.host.runtime.safe_points.emptied_logs import is_collected, logs_of
from tidepool.host.runtime.safe_points.history import Offerers, Relay
from tidepool.host.runtime.safe_points.offers import Offers
from tidepool.host.runtime.safe_points.processes import (
    Channel,
    Job,
    Process,
    is_at_work,
    polls,
    reads_from,
    traffic,
)
from tidepool.host.runtime.safe_points.workers import Wariness, Workers

FIRST_PATIENCE_SECONDS = 2.0  # for any progress. It doubles whenever it runs out
LONGEST_PATIENCE_SECONDS = 300.0
WAITING_SHARE = 0.02  # of the job's time, which waits that end in vain may take
SHORT_PATIENCE_SECONDS = 0.1  # once they have taken that
BRIEF_SECONDS = 1.0
LONGEST_GAP_SECONDS = 0.05


class Obstacle(NamedTuple):
    reason: str
    distance: tuple[int, int] = (0, 0)  # workers and bytes that are awaited
    is_lasting: bool = False


class Rest(NamedTuple):
    """Who was found at rest beside the offerers."""

    pids: frozenset[int] = frozenset()
    threads: frozenset[tuple[int, int]] = frozenset()
    writers: frozenset[int] = frozenset()  # of the job's output: its filters and known workers

    def traces(self) -> list[object]:
        """What changes once any has done what a checkpoint would hold. A freeze changes none of it."""
        whole = [(traffic(pid)[:2], process_tree.children(pid), _wait(pid, pid)) for pid in sorted(self.pids)]
        return [*whole, *((traffic(*each)[:2], _wait(*each)) for each in sorted(self.threads))]


class Settling:
    """`settle` blocks until `stop` at the latest."""

    def __init__(self, is_restart_file: Callable[[bytes], bool]) -> None:
        self._is_restart_file = is_restart_file
        self._patience = FIRST_PATIENCE_SECONDS
        self._impatient_until = 0.0
        self._stopped = threading.Event()
        self._rest = Rest()
        self._traces: list[object] = []

    def stop(self) -> None:
        self._stopped.set()

    def still_holds(self) -> bool:
        """Once the job is frozen: whether nobody has stirred since `settle` found them at rest."""
        return self._rest.traces() == self._traces

    def settle(
        self,
        pids: Callable[[], list[int]],
        offers: Offers,
        drain: Callable[[], object],
        is_provisional: bool,
    ) -> str:
        """Why the safe point must be declined, or nothing. `drain` empties the job's stdout and stderr.

        A provisional checkpoint is dropped if another worker turns up, so none is long awaited.
        """
        self._rest, self._traces = Rest(), []
        began = progress_at = time.monotonic()
        is_patient = began >= self._impatient_until
        patience, gap = self._patience if is_patient else SHORT_PATIENCE_SECONDS, 0.0005
        nearest: tuple[int, int] | None = None
        earlier: object = None
        waiting, history = offers.waiting, offers.history
        first_try: Obstacle | None = None
        while not self._stopped.is_set():
            offerers = waiting()
            if len(alive := pids()) <= 2 and sum(len(process_tree.threads(pid)) for pid in alive[1:]) < 2:
                if first_try and not offerers:
                    return first_try.reason
                return self._lost_log(offerers) if offerers or len(alive) < 2 else _LEFT.reason
            is_early = time.monotonic() - began < min(BRIEF_SECONDS, patience / 2)
            wary = Wariness(of_programs=is_early or not is_provisional, of_helpers=is_early)
            obstacle, rest = _look(job := Job(alive), offerers, history, drain, wary)
            if first_try and not offerers:
                obstacle = first_try._replace(distance=(len(alive) + 1, 0))
            stillness = None if obstacle else (rest, rest.traces(), _switches(rest.writers))
            if stillness and (rest == Rest() or stillness == earlier) and offerers <= waiting():
                self._rest, self._traces, _ = stillness
                return self._lost_log(offerers | job.ancestors(offerers & job.keys()) | rest.writers)
            if obstacle and obstacle.is_lasting:
                return obstacle.reason
            earlier, now = stillness, time.monotonic()
            if obstacle and any(obstacle.distance) and (nearest is None or obstacle.distance < nearest):
                nearest, progress_at = obstacle.distance, now
            progress_at = max(progress_at, history.ranks.awaited_until())
            if now - progress_at > patience:
                history.ranks.give_up()
                # Those that are awaited may have passed their offer, and now need the held ones to go on.
                if obstacle and obstacle.distance[0] and not first_try and offers.gather_anew():
                    first_try, nearest, progress_at = obstacle, None, now
                    continue
                if is_patient:
                    self._patience = min(2 * patience, LONGEST_PATIENCE_SECONDS)
                    self._impatient_until = now + (now - began) / WAITING_SHARE
                return obstacle.reason if obstacle else "Its output never stops moving through its pipes."
            if obstacle:
                self._stopped.wait(gap)
                gap = min(1.5 * gap, LONGEST_GAP_SECONDS)
        return first_try.reason if first_try else ""

    def _lost_log(self, writers: set[int]) -> str:
        if is_collected(writers):
            return _COLLECTED
        for log in (log for pid in writers for log in logs_of(pid)):
            if not self._is_restart_file(os.fsencode(log)):
                return (
                    f"Its output goes to {log[-60:]!r}, which the command would empty after a restore. "
                    "Append to it, with `>>`, `2>>` or `tee -a`."
                )
        return ""


_COLLECTED = (
    "Its output is collected in a temporary file, which is not saved. Let it write to stdout directly, "
    "as with `parallel -u`, or `make` without `-O`."
)
_LEFT = Obstacle("The process that offered a safe point did not wait for the answer.", is_lasting=True)


def _look(
    job: Job, offerers: set[int], history: Offerers, drain: Callable[[], object], wary: Wariness
) -> tuple[Obstacle | None, Rest]:
    """Data may move while we look, so this counts only between two equal readings of the traces."""
    if not offerers:
        return _LEFT, Rest()
    for process in job.values():
        if process.ends is None:
            return Obstacle(
                f"{process.name} hides its descriptors, so it may have output in transit."
            ), Rest()
    offerers &= job.keys()
    ancestors = job.ancestors(offerers)
    family = offerers | ancestors | job.descendants(offerers)
    commands = [job[pid].command for pid in offerers if job[pid].name not in filters.SHELLS]
    twins = {pid for pid in job.keys() - family if job[pid].command in commands}
    workers = (crew := Workers(job, offerers, history, wary)).known
    kin, left = family | twins | workers, filters.abandoned(job, history.outputs)
    for pid, channels in left.items():
        if waiting := sum(map(job[pid].unread, _descriptors(job[pid], channels))):
            reason = f"{job[pid].name} has yet to read the last output of a worker that has ended."
            return Obstacle(reason, (0, waiting), is_lasting=pid in offerers), Rest()
    for pid in offerers | ancestors | twins | workers:
        if obstacle := _judge_own_relay(job, job[pid], drain, history.relays, wary.of_helpers):
            return obstacle, Rest()
    inputs = {each for pid in offerers | ancestors | twins | workers for each in left.get(pid, ())}
    last = {pid: left[pid] for pid in left if job[pid].reading().get(0) in left[pid] - inputs}
    found = last | filters.downstream(job, offerers, twins, kin | last.keys())
    strangers = job.keys() - family - found.keys() - filters.upstream(job, offerers)[1]
    if busy := crew.busy(strangers, set(found)):
        reason = f"Its workers do not offer safe points together: {busy[0]} goes on while another waits."
        return Obstacle(reason, (len(busy), 0)), Rest()
    if found:
        drain()
    unread = {pid: sum(map(job[pid].unread, _descriptors(job[pid], found[pid]))) for pid in found}
    known = offerers | ancestors | twins | workers | found.keys()
    obstacles = [each for pid in found if (each := _judge(job, job[pid], found, known, unread[pid], history))]
    if obstacles:
        worst = max(obstacles, key=lambda each: each.is_lasting)
        return worst._replace(distance=(0, sum(unread.values()))), Rest()
    writers = frozenset(workers | found.keys())
    return None, Rest(writers | crew.resting, frozenset(crew.resting_threads), writers)


def _switches(pids: frozenset[int]) -> list[int]:
    return [process_tree.switches(each) for pid in sorted(pids) for each in process_tree.thread_statuses(pid)]


def _wait(pid: int, thread: int) -> tuple[int, ...]:
    """By its first arguments, as a wait that is resumed has another name."""
    return calls.current(pid, thread).arguments[:2]


def _descriptors(process: Process, channels: set[Channel]) -> list[int]:
    return [number for number, channel in process.reading().items() if channel in channels]


def _judge_own_relay(
    job: Job, process: Process, drain: Callable[[], object], relays: dict[Channel, Relay], is_early: bool
) -> Obstacle | None:
    """A thread that passes its process's output on must have read it all, and be waiting for more.

    Unless one has been seen to wait on that very pipe, there may be none, and it is awaited only briefly.
    """
    if not (descriptors := filters.own_outputs(job, process)):
        return None
    drain()
    unread, threads, reading = sum(map(process.unread, descriptors)), process.threads(), process.reading()
    awaited = {each.id: reading[each.call.arguments[0]] for each in threads if reads_from(each, descriptors)}
    alive = {each.id for each in threads}
    for thread, channel in awaited.items():
        readers = {thread} | (relays[channel].readers & alive if channel in relays else set())
        relays[channel] = Relay(readers, alive - readers)
    others = {reading[number] for number in descriptors} - set(awaited.values())
    is_away = any(relays[each].may_live(process.pid, alive) for each in others & relays.keys())
    is_busy = is_away or (is_early and bool(others) and any(map(is_at_work, threads)))
    if len(threads) < 2 or not (unread or is_busy):
        return None
    reason = f"Its output goes through a thread of {process.name}, which is not waiting for more."
    return Obstacle(reason, (0, unread))


def _judge(
    job: Job,
    process: Process,
    found: dict[int, set[Channel]],
    known: set[int],
    unread: int,
    history: Offerers,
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
    if filters.may_collect_lines(process):
        history.wrote_before.setdefault(process.pid, traffic(process.pid).written)
    if not filters.passes_all_on(process, threads, descriptors, history.wrote_before.get(process.pid, 0)):
        reason = (
            f"Its output goes through {name}, which may keep some back. Write to stdout or a file directly, "
            f"or give {name} {filters.VOUCHED} if it writes out all that it reads."
        )
        # A loop may only be running a command on one line, and waiting for what that prints.
        is_passing = process.parent in found or any(child in found for child in process.children)
        return Obstacle(reason, is_lasting=not is_passing)
    return behind if unread or not known.issuperset(process.children) else None

"""Who in a job has offered a safe point, and how far each had got by its latest offer."""

import os
import re
import time
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field

from tidepool import process_tree
from tidepool.host.runtime.safe_points import processes
from tidepool.host.runtime.safe_points.filters import SHELLS
from tidepool.host.runtime.safe_points.processes import Channel, Traffic, is_in_background
from tidepool.host.runtime.safe_points.ranks import Ranks, rank_of

MAX_REMEMBERED = 4096
TOOLS = ("head", "dd", "cat")  # through which a script reads
THREAD_SECONDS = 0.1  # for the thread that has made an offer to begin waiting for the answer
MAX_MISSES = 3  # after which a process is taken to wait through an event loop


@dataclass
class ThreadOffers:
    mark: Traffic
    first_at: float = field(default_factory=time.monotonic)
    count: int = 0
    latest: int = 0  # its number among all of the job's offers
    children: set[int] = field(default_factory=set)  # at that offer
    collected: int = 0  # `processes.collected_by` then


@dataclass
class Threads:
    """Of one process, by their ids on the host."""

    offered: dict[int, ThreadOffers] = field(default_factory=dict)
    held: set[int] = field(default_factory=set)
    alike: set[int] = field(default_factory=set)  # run the same function as one that has offered
    between_tasks: set[int] = field(default_factory=set)
    are_described: bool = False  # by `tidepool.guest`, which also says which of them are between tasks
    misses: int = 0


@dataclass
class Relay:
    """A process's threads, when some were seen waiting to read its own output."""

    readers: set[int]
    bystanders: set[int]

    def may_live(self, pid: int, threads: set[int]) -> bool:
        """A later thread may have taken over, unless it has read nothing at all."""
        possible = threads - self.bystanders
        return any(each in self.readers or processes.traffic(pid, each).read for each in possible)


class Offerers:
    """The processes that have offered a safe point, or whose descendants have."""

    def __init__(self) -> None:
        self.themselves: set[int] = set()
        self.suspects: set[int] = set()  # began while offers passed unseen, and so may have made some
        self.counts: dict[int, int] = {}
        self.first_at: dict[int, float] = {}
        self.outputs: dict[Channel, None] = {}  # the pipes that any has had for stdout or stderr, latest last
        self.wrote_before: dict[int, int] = {}  # bytes, by each parent when a new child first offered
        self.total = 0
        self.latest: dict[int, int] = {}  # the total at each one's latest offer
        self.marks: dict[int, Traffic] = {}
        self.beside: dict[int, set[int]] = {}  # for each that an offer spoke for, its children then
        self.threads: dict[int, Threads] = {}
        self.background_callers: set[int] = set()  # whose programs have a call of `save_in_background`
        self.queue_locks: dict[int, set[int]] = {}  # by their addresses, as `tidepool.guest` gives them
        self.relays: dict[Channel, Relay] = {}  # outputs that a thread of their writer waited to read
        self.ranks = Ranks(self.counts, self.first_at)
        self.has_ranks = False  # whose every offer must be counted
        self._workers: set[int] = set()  # without their tools
        self._holding: list[Threads] = []
        self._parents: dict[int, int] = {}

    def note(self, pid: int, is_held: bool = True) -> None:
        """Unless it is held, it may have gone on, and its marks stay as they were."""
        if len(self._parents) > MAX_REMEMBERED:
            self._keep({each for each in self._parents if os.path.exists(f"/proc/{each}")})
        if pid not in self.themselves and not self.has_ranks:
            self.has_ranks = bool(rank_of(pid))
        if self.has_ranks:
            self.ranks.note(pid)
        self.themselves.add(pid)
        self._workers.add(speaks_for(pid))
        if is_held:
            self.beside |= {each: set(process_tree.children(each)) for each in speakers([pid])}
        passed, mark = set(), Traffic()
        self.total += 1
        while pid and pid not in passed:
            passed.add(pid)
            if pid not in self._parents:
                status = process_tree.read_fields(f"/proc/{pid}/status")
                is_init = status.get("NSpid", "1").split()[-1] == "1"
                self._parents[pid], self.first_at[pid] = (
                    0 if is_init else int(status["PPid"]),
                    time.monotonic(),
                )
                self.wrote_before[self._parents[pid]] = processes.traffic(self._parents[pid]).written
                outputs = [*self.outputs, *processes.output_pipes(pid)]
                self.outputs = dict.fromkeys(outputs[-MAX_REMEMBERED:])
            self.counts[pid], self.latest[pid] = self.counts.get(pid, 0) + 1, self.total
            if is_held:  # a process's counters gain its child's when it collects that
                mark = self.marks[pid] = mark.plus(processes.traffic(pid))
            pid = self._parents[pid]

    def note_thread(self, pid: int, description: bytes = b"") -> None:
        """Before `note`, as the offer's own byte is counted only once its thread waits for the answer.

        The description is that of `tidepool.guest`, with ids as the job sees them.
        """
        if b"background" in description.split():
            self.background_callers.add(pid)
        if locks := re.findall(rb" @(\d{1,19})", description):
            self.queue_locks[pid] = set(map(int, locks))
        ids = process_tree.threads(pid)
        threads = self.threads.setdefault(pid, Threads())
        threads.offered = {each: threads.offered[each] for each in ids if each in threads.offered}
        is_known = len(ids) < 2 and not description  # as it has sent nothing
        if thread := pid if is_known else _described(pid, threads, description) or _waiter(pid, threads):
            offers = threads.offered.setdefault(thread, ThreadOffers(Traffic()))
            offers.mark, offers.count = processes.traffic(pid, thread), offers.count + 1
            offers.latest, offers.children = self.total, processes.children_of(pid, thread)
            offers.collected = processes.collected_by(pid) if len(ids) > 1 else 0
            threads.held = threads.held | {thread}
            self._holding.append(threads)

    def sent_on(self, pids: set[int]) -> None:
        self.ranks.sent_on(pids)
        for pid in pids & self.threads.keys():
            self.threads[pid].held = set()

    def answered(self) -> None:
        self.ranks.answered()
        while self._holding:
            self._holding.pop().held = set()

    def are_several(self) -> bool:
        """Whether more than one living process or thread makes offers, or may."""
        self._workers = {pid for pid in self._workers if os.path.exists(f"/proc/{pid}")}
        threaded = (self.threads[pid] for pid in self._workers & self.threads.keys())
        return (
            self.has_ranks or len(self._workers) > 1 or any(len(threads.offered) > 1 for threads in threaded)
        )

    def may_hide_threads(self) -> bool:
        """Whether an offer that passes unseen might be another thread's."""
        return any(len(process_tree.threads(pid)) > 1 for pid in self._workers)

    def _keep(self, alive: set[int]) -> None:
        self.themselves &= alive
        self.background_callers &= alive
        for pid in self._parents.keys() - alive:
            self.queue_locks.pop(pid, None)
            self.latest.pop(pid, None)
            self.wrote_before.pop(pid, None)
            for table in (self._parents, self.counts, self.first_at, self.marks, self.beside, self.threads):
                table.pop(pid, None)


def speaks_for(reader: int) -> int:
    status = process_tree.read_fields(f"/proc/{reader}/status")
    return int(status["PPid"]) if status.get("Name") in TOOLS else reader


def speakers(offerers: Iterable[int]) -> set[int]:
    """Those, and whoever runs one as its own step: a tool's parent, and each shell that waits for one."""
    found = set(offerers)
    for pid in map(speaks_for, set(found)):
        found.add(pid)
        with suppress(OSError, KeyError):
            while not is_in_background(pid):
                child, pid = pid, int(process_tree.read_fields(f"/proc/{pid}/status")["PPid"])
                command = processes.command_of(pid)
                if processes.name_of(command) not in SHELLS or command == processes.command_of(child):
                    break  # nothing shows whether bash waits for a function that it has forked
                found.add(pid)
    return found


def _described(pid: int, threads: Threads, description: bytes) -> int:
    """Its words are `x`, the thread, `~ID` for each that is alike, and `ID=BYTES` for each between tasks."""
    words = description.decode(errors="replace").split()[1:]
    if not (words and words[0].isdecimal()):
        return 0
    ids = {each["NSpid"].split()[-1]: int(each["Pid"]) for each in process_tree.thread_statuses(pid)}
    threads.are_described, threads.between_tasks = True, set()
    threads.alike = {ids[word[1:]] for word in words if word[0] == "~" and word[1:] in ids}
    for name, _, written in (word.partition("=") for word in words):
        if written.isdecimal() and len(written) < 20 and (offers := threads.offered.get(ids.get(name, 0))):
            offers.mark = offers.mark._replace(written=int(written))
            threads.between_tasks.add(ids[name])
    return ids.get(words[0], 0)


def _waiter(pid: int, threads: Threads) -> int:
    """The kernel names only the process that has sent an offer."""
    deadline, pause = time.monotonic() + THREAD_SECONDS * (threads.misses < MAX_MISSES), 0.0001
    while True:
        others = sorted(
            {*process_tree.threads(pid)} - threads.held, key=lambda each: each not in threads.offered
        )
        if thread := next((each for each in others if processes.awaits_answer(pid, each)), 0):
            return thread
        if not others or time.monotonic() > deadline:
            threads.misses += 1
            return 0
        time.sleep(pause)
        pause *= 1.5

"""One budget for the memory that saving takes: runners' held pages, and other hosts' drafts.

It is the lent memory that no job has been promised, and also what jobs have been promised but have never
used. That part is *borrowed*. While any is in use, the jobs are watched often enough that it is given back
before they could need it. See journal/memory-budget.md.
"""

import asyncio
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from math import inf
from weakref import WeakKeyDictionary

from tidepool.checkpoint.capture.tracker import Tracker
from tidepool.checkpoint.store import CopyStore
from tidepool.drivers.interface import Launch
from tidepool.drivers.sandbox.guards import host_memory
from tidepool.host.core.events import MemoryUnused
from tidepool.host.instance.admission import Admission
from tidepool.host.mishaps import Mishaps
from tidepool.host.tasks import Spawn, Tell
from tidepool.model.ids import Ticket
from tidepool.tasks import in_thread

LEAST_HELD_BYTES = 128 * 2**20  # for each runner, even where jobs use all the lent memory
LOOK_SECONDS = (0.1, 30.0)  # least and most
UNNOTICED_BYTES = 32 * 2**20  # by which the machine's use may grow before the jobs are measured again
SLOWEST_MEASURE_SECONDS = 0.05  # of CPU. A job with more files or processes than that lends nothing.
EXPECTED_SECONDS = 5.0  # within which memory that has been asked for is taken


@dataclass
class _Lender:
    launch: Launch
    peak: int = 0
    lends: int = 0
    was_slow: bool = False  # to measure, the last time

    @property
    def fill_rate(self) -> int:
        return host_memory.fill_rate(self.launch.limits.cores)

    @property
    def promised(self) -> int:
        return self.launch.memory_room or self.launch.limits.memory

    def measure(self) -> int:
        """It blocks. A job that once took more, as one does that replaces its state, will do so again."""
        use, began = self.launch.use, time.thread_time()
        if not use.measure:
            return self.lends  # its sandbox has yet to start
        if self.peak >= self.promised or use.counting_seconds > SLOWEST_MEASURE_SECONDS:
            return 0
        try:
            taken = max(use.measure(), use.memory + (use.directory if self.launch.memory_room else 0))
        except OSError:
            return 0
        is_slow = time.thread_time() - began >= SLOWEST_MEASURE_SECONDS
        # One slow measure may be the machine's doing, and must not end its lending for good.
        self.peak = max(self.peak, self.promised if is_slow and self.was_slow else taken)
        self.was_slow = is_slow
        if is_slow:
            return 0
        margin = int(self.fill_rate * LOOK_SECONDS[0]) + 2 * UNNOTICED_BYTES
        return max(self.promised - self.peak - margin, 0) // UNNOTICED_BYTES * UNNOTICED_BYTES


class MemoryBudget:
    def __init__(
        self, store: CopyStore, spawn: Spawn, tell: Tell, trim: Callable[[], None], mishaps: Mishaps
    ) -> None:
        """`trim` has the store get under its limits."""
        self._store, self._spawn, self._tell, self._trim = store, spawn, tell, trim
        self._mishaps = mishaps
        self.admission = Admission()
        self.most_for_drafts: float = inf  # from the next `divide` on
        self._spare = 0  # with what may be borrowed
        self._most_overflow: float = inf
        self._granted: WeakKeyDictionary[Tracker, int] = WeakKeyDictionary()  # and perhaps not yet taken
        self._shrinking: asyncio.Task[None] | None = None
        self._lenders: dict[Ticket, _Lender] = {}
        self._measuring, self._alerted = asyncio.Lock(), asyncio.Event()
        self._measured_at = self._expected_until = -inf
        self._machine_bytes = 0  # the least since then

    @property
    def overflow_bytes(self) -> int:
        """The disk that held pages take."""
        return sum(each.held.file_bytes for each in self._granted)

    @property
    def drafts_overdraw(self) -> bool:
        """Whether they alone take more than there is."""
        return self._store.memory_used() > min(self._spare, self.most_for_drafts)

    def limit_overflow(self, room: int) -> None:
        """To so much more of the disk than held pages take now."""
        self._most_overflow = self.overflow_bytes + room

    def divide(self, spare: int) -> None:
        """Between runners' held pages, which come first, and drafts."""
        self._spare = spare
        self._store.set_memory_limit(int(min(max(spare - self._held(), 0), self.most_for_drafts)))
        self._trim()
        if self._held(granted=False) > spare and not self._shrinking:
            self._shrinking = self._spawn(self._shrink())

    @contextmanager
    def granting(self, tracker: Tracker) -> Iterator[int]:
        """The most that its held pages may come to, meanwhile."""
        self._granted[tracker] = 0
        self._granted[tracker] = memory = self._left_for(tracker)
        try:
            yield memory
        finally:
            self._granted[tracker] = 0
            self._alert(0)

    def is_worth_waiting(self, tracker: Tracker, needed: int) -> bool:
        """Whether a capture lacks memory, while others take some that they give back once they are sent."""
        self._granted.setdefault(tracker, 0)
        if (lacking := needed - self._left_for(tracker)) <= 0:
            return False
        others = [each for each in self._granted if each is not tracker and _beyond_least(each)]
        cached = sum(_beyond_least(each) for each in others if not _is_in_use(each))
        return cached < lacking and any(map(_is_in_use, others))

    async def make_room_for_draft(self, size: int) -> None:
        """Memory that only makes a runner's next capture cheaper gives way to another host's unsaved work."""
        await self.expect(size)
        for tracker in self._largest_first():
            if self._taken() + size > self._spare and _beyond_least(tracker) and not self._granted[tracker]:
                await in_thread(tracker.shrink)
        self.divide(self._spare)

    async def make_room(self, tracker: Tracker, needed: int, wanted: int) -> None:
        """For a capture that would otherwise overflow, other runners' caches and then drafts give way."""
        self._granted.setdefault(tracker, 0)
        await self.expect(max(wanted, needed) - LEAST_HELD_BYTES)
        for other in self._largest_first():
            if other is not tracker and self._left_for(tracker) < needed and _beyond_least(other):
                await in_thread(other.shrink)
        if (lacking := needed - self._left_for(tracker)) > 0 and (drafts := self._store.memory_used()):
            self._granted[tracker] = min(needed, self._left_for(tracker) + min(lacking, drafts))
            self.divide(self._spare)
            await asyncio.sleep(LOOK_SECONDS[0])

    async def expect(self, size: int) -> None:
        """Call before taking so much more. If that may be borrowed, the jobs are measured first."""
        if size > 0 and self._lenders and self._taken() + size > self._spare - self._borrowable():
            await self._measure()
            self._alert(EXPECTED_SECONDS)

    @contextmanager
    def borrowing_from(self, ticket: Ticket, launch: Launch, peak: int = 0, lends: int = 0) -> Iterator[None]:
        """`peak` and `lends` are what the core expects of a job that has run elsewhere."""
        self._lenders[ticket] = _Lender(launch, peak, lends)
        self._alert(0)
        try:
            yield
        finally:
            del self._lenders[ticket]

    async def keep_watch(self) -> None:
        while True:
            self._alerted.clear()
            with suppress(TimeoutError):
                async with asyncio.timeout(self._gap()):
                    await self._alerted.wait()
            is_old = time.monotonic() - self._measured_at >= LOOK_SECONDS[1]
            if self._lenders and (is_old or (self._is_borrowing() and self._growth() > UNNOTICED_BYTES)):
                await self._measure()

    def _gap(self) -> float:
        """Until the jobs could have taken all that is left."""
        least, most = LOOK_SECONDS
        if not (self._lenders and self._is_borrowing()):
            return most
        if time.monotonic() < self._expected_until:
            return least
        rate = sum(each.fill_rate for each in self._lenders.values())
        return least + max(self._spare - self._taken(), 0) / rate

    def _alert(self, seconds: float) -> None:
        self._expected_until = max(self._expected_until, time.monotonic() + seconds)
        if self._is_borrowing():
            self._alerted.set()

    def _is_borrowing(self) -> bool:
        is_expected = time.monotonic() < self._expected_until
        return self._borrowable() > 0 and (is_expected or self._taken() > self._spare - self._borrowable())

    def _growth(self) -> int:
        """Of the whole machine's use, which is quick to read, and so of no less than the jobs'."""
        now = host_memory.bytes_in_use()
        self._machine_bytes = min(self._machine_bytes, now)
        return now - self._machine_bytes

    async def _measure(self) -> None:
        async with self._measuring:
            lenders, in_use = self._lenders.copy(), host_memory.bytes_in_use()
            amounts = await asyncio.gather(*map(self._measure_one, lenders.values()))
            self._measured_at, self._machine_bytes = time.monotonic(), in_use
            for (ticket, lender), amount in zip(lenders.items(), amounts, strict=True):
                if amount != lender.lends:
                    lender.lends = amount
                    self._tell(MemoryUnused(lender.launch.job, ticket, amount))

    async def _measure_one(self, lender: _Lender) -> int:
        with self._mishaps.containing(lender.launch.job, "measuring its memory"):
            return await in_thread(lender.measure)
        lender.peak = lender.promised  # it lends no more
        return 0

    async def _shrink(self) -> None:
        """First what only makes saves cheaper. If that is too little, unsaved pages move to the disk."""
        try:
            for must_move in (False, True):
                for tracker in self._largest_first():
                    if (excess := self._held(granted=False) - self._spare) > 0 and _beyond_least(tracker):
                        left = max(tracker.held.memory_bytes - excess, LEAST_HELD_BYTES)
                        room = self._most_overflow - self.overflow_bytes
                        with self._mishaps.containing(tracker.job, "giving back its memory"):
                            await in_thread(tracker.shrink, left if must_move else inf, room)
            if self._held(granted=False) > self._spare:  # a capture is under way, or the disk is full
                await asyncio.sleep(LOOK_SECONDS[0])
        finally:
            self._shrinking = None
        self.divide(self._spare)

    def _left_for(self, tracker: Tracker) -> int:
        doubt = (most := self._borrowable()) and min(max(self._growth() - UNNOTICED_BYTES, 0), most)
        left = self._spare - self._taken() - doubt
        return (
            LEAST_HELD_BYTES
            + max(left, 0)
            + max(_beyond_least(tracker), self._granted[tracker] - LEAST_HELD_BYTES)
        )

    def _largest_first(self) -> list[Tracker]:
        return sorted(self._granted, key=_beyond_least, reverse=True)

    def _borrowable(self) -> int:
        return sum(each.lends for each in self._lenders.values())

    def _held(self, granted: bool = True) -> int:
        pairs = self._granted.items()
        return sum(max(_beyond_least(each), granted * its - LEAST_HELD_BYTES) for each, its in pairs)

    def _taken(self) -> int:
        return self._held() + self._store.memory_used()


def _is_in_use(tracker: Tracker) -> bool:
    return bool(tracker.snapshots) or tracker.held.is_filling


def _beyond_least(tracker: Tracker) -> int:
    return max(tracker.held.memory_bytes - LEAST_HELD_BYTES, 0)

"""The disk that a host's jobs share with its owner: what may be offered, and whose writes may have failed.

No kernel tells an ordinary user that another process was refused a write, so two rules stand in:

- A job runs only while the rest of its `disk` is really free. So it cannot run out alone, however suddenly.
- A thread notes any moment at which the disk is nearly full, whoever filled it.

Only `fallocate` outruns the thread. A job's own is checked first (`init/allocations.py`). Anyone else's
shows in a count: XFS keeps one, and `brief_fills.py` has one kept for ext4 and btrfs.

A job that ran while either did not hold is lost, and nothing that it did since is saved (rule 12). It may
go on if only a neighbour's excess has taken its room, and the disk was never full. That neighbour goes.
So is one whose file system has failed a write since its directory was empty, or takes no more (rule 20).
"""

import asyncio
import os
import threading
import time
from math import ceil, inf
from pathlib import Path

from tidepool.checkpoint.file_systems import is_in_memory
from tidepool.drivers.interface import Launch, OutputPositions, SafePoint, Sandbox
from tidepool.drivers.sandbox.guards import usage
from tidepool.drivers.sandbox.guards.brief_fills import Freed
from tidepool.drivers.sandbox.guards.failed_writes import FailedWrites
from tidepool.drivers.sandbox.guards.space import RESERVE_INODES, Allocated, Space
from tidepool.model.job import Cause, Outcome
from tidepool.model.spec import GIB, Resources
from tidepool.model.units import format_size

FASTEST_FILL_BYTES_A_SECOND = 100 * GIB  # ten times any disk's writes; `fallocate` can be faster yet
FASTEST_MEMORY_FILL_BYTES_A_SECOND = 20 * GIB  # there even `fallocate` must find each page
FASTEST_INODES_A_SECOND = 2_000_000
SAMPLE_SECONDS = (0.002, 2.0)  # least and most
STEADY_SHARE, STEADY_SECONDS = 1 / 32, 10.0
RECHECK_SECONDS = 0.25  # after a false alarm
OVERCOMMIT_PAUSE_SECONDS = 10.0  # after a loss, doubled for each further one
MOST_OVERCOMMIT_HEADROOM = GIB
DEFAULT_DISK = Resources().disk
FULL = "the host's disk was full"
FAILED = "the host's disk failed a write"
NO_ROOM = Outcome(Cause.LOST, detail="the host's disk had no room for its `fallocate`")
_OWN_FAULTS = (Cause.DISK_LIMIT, Cause.TOO_LARGE, Cause.MEMORY_LIMIT)


class HostDisk:
    """`overcommitted_slots` are offered at the default size even if that is not free, as in a local pool.

    Without `promises` no job's `disk` need be free, and only a full disk is noticed.
    """

    def __init__(
        self,
        folder: Path,
        overcommitted_slots: int = 0,
        promises: bool = True,
        fill_rate: int = FASTEST_FILL_BYTES_A_SECOND,
    ) -> None:
        self._fill_rate = fill_rate
        self._promises = promises
        self._folder = folder
        self._overcommitted_slots = overcommitted_slots
        self._overcommit_at = 0.0
        self._overcommit_pause = OVERCOMMIT_PAUSE_SECONDS
        self._guarded: frozenset[GuardedSandbox] = frozenset()  # replaced whole, as the thread reads it
        self._sampler_lock, self._is_sampling = threading.Lock(), False
        self._allocated: Allocated | None = None
        self._latest = (0, 0)  # a mark of `_allocated`, and what could be taken just after it
        self._freed: Freed | None = None
        self._freed_before = 0  # just before the last look
        self._failed_writes = FailedWrites(folder)
        self._marks: dict[Path, int] = {}  # their count when each directory was empty
        self._marking = threading.Lock()
        self._owed: dict[Path, int] = {}  # by the directories of jobs that must go for what they have taken

    def begin(self, directory: Path) -> None:
        """Call it before anything is written there. It blocks."""
        with self._marking:
            marks = {each: mark for each, mark in self._marks.items() if each.exists()}
            self._marks = marks | {directory: self._failed_writes.count()}

    def fault(self, launch: Launch) -> str:
        """Why what has been read of its files or its output cannot be believed. It blocks."""
        count = self._failed_writes.count() if launch.directory in self._marks else 0
        if count > self._marks.get(launch.directory, count):
            return FAILED
        refusal = self._failed_writes.refusal()
        return f"the host's disk takes no writes: {refusal.strerror}" if refusal else ""

    def usable(self, stored: int) -> tuple[int, int]:
        """What jobs and copies could really take in all, and how much more is offered without being free."""
        launches = [each.launch for each in self._guarded]
        spare = Space.of(self._folder).beyond(2)
        usable = max(spare + stored + sum(map(_bytes_on_disk, launches)), 0)
        if spare < 0 or time.monotonic() < self._overcommit_at:
            return usable, DEFAULT_DISK * sum(map(self._is_overcommitted, launches))
        return usable, DEFAULT_DISK * self._overcommitted_slots

    def guard(self, sandbox: Sandbox, launch: Launch) -> Sandbox:
        guarded = GuardedSandbox(self, sandbox, launch)
        launch.use.spare_disk = lambda: self._spare_beside(guarded)
        with self._sampler_lock:
            self._guarded |= {guarded}
            if not self._is_sampling:
                self._is_sampling, self._allocated, self._freed = True, None, None
                threading.Thread(target=self._keep_sampling, name="host-disk", daemon=True).start()
        return guarded

    def release(self, guarded: "GuardedSandbox") -> None:
        self._guarded -= {guarded}

    def check(self, guarded: "GuardedSandbox", has_ended: bool = False) -> Outcome | None:
        """It blocks."""
        if verdict := self._check_room(guarded):
            return verdict
        fault = self.fault(guarded.launch) if has_ended else FAILED * self._has_failed(guarded.launch)
        return Outcome(Cause.LOST, detail=fault) if fault else None

    def _has_failed(self, launch: Launch) -> bool:
        return self._failed_writes.count_at_once() > self._marks.get(launch.directory, inf)

    def _check_room(self, guarded: "GuardedSandbox") -> Outcome | None:
        """The job's own limit comes first, as passing it may be what filled the disk."""
        launch, free = guarded.launch, self._sample().free
        if not launch.directory.exists():  # logind empties a user's shared memory at their last logout
            return Outcome(Cause.LOST, detail="the host removed its directory")
        if not self._is_in_doubt(guarded, free):
            return None
        used = max(usage.disk_used(launch), launch.disk_used.bytes)  # which has deleted files too
        launch.disk_used.bytes = used
        if _is_far_over(launch, used):
            return usage.over_disk_limit(used, launch.limits.disk)
        free = max(free, self._sample().free)  # the job may have freed some before it was measured
        if guarded.saw_full_disk:
            detail = FULL
        elif (short := self._headroom(launch, used) - free) > 0 and short > self._take_back_excesses():
            detail = f"the host's disk has only {format_size(free)} free, too little for the job's `disk`"
        else:
            return None
        self.pause_overcommit()
        return Outcome(Cause.LOST, detail=detail)

    def pause_overcommit(self) -> None:
        if (now := time.monotonic()) >= self._overcommit_at:
            self._overcommit_at = now + self._overcommit_pause
            self._overcommit_pause *= 2

    def _take_back_excesses(self) -> int:
        """A job that has taken its neighbours' room goes before they do. Returns what will so be freed."""
        owed = {directory: used for directory, used in self._owed.items() if directory.exists()}
        for each in self._guarded:
            launch = each.launch
            owed.pop(launch.directory, None)
            if bool(launch.memory_room) == is_in_memory(self._folder) and _is_far_over(
                launch, used := usage.disk_used(launch)
            ):
                owed[launch.directory] = used
        self._owed = owed
        for each in self._guarded:
            if each.launch.directory in owed:
                each.alert()
        return sum(owed.values())

    def _spare_beside(self, guarded: "GuardedSandbox") -> int:
        others = (each.launch for each in self._guarded if each is not guarded)
        promised = sum(max(self._headroom(each, each.disk_used.bytes), 0) for each in others)
        return Space.of(self._folder).beyond(2) - promised

    def _is_in_doubt(self, guarded: "GuardedSandbox", free: int) -> bool:
        launch = guarded.launch
        return (
            guarded.saw_full_disk
            or launch.directory in self._owed
            or free < self._headroom(launch, launch.disk_used.bytes)
        )

    def _is_overcommitted(self, launch: Launch) -> bool:
        return self._overcommitted_slots > 0 and launch.limits.disk == DEFAULT_DISK

    def _headroom(self, launch: Launch, used: int) -> int:
        """An overcommitted job needs as much again as it has, so the one that grows is the one to leave."""
        rest = launch.limits.disk - used if self._promises else 0
        return min(rest, used, MOST_OVERCOMMIT_HEADROOM) if self._is_overcommitted(launch) else rest

    def _sample(self) -> Space:
        guarded, earlier, (mark, spare) = self._guarded, self._allocated, self._latest
        allocated = earlier or Allocated(self._folder)
        now, space = allocated.mark(), Space.of(self._folder)
        self._look()
        self._latest, self._allocated = (now, space.beyond(1)), allocated
        if space.beyond(1) < 0 or (earlier and earlier.since(mark) > max(spare, 0)):
            for each in guarded:
                each.saw_full_disk = True
        return space

    def _goes_on_sampling(self) -> bool:
        with self._sampler_lock:
            self._is_sampling = bool(self._guarded)
            return self._is_sampling

    def _keep_sampling(self) -> None:
        while self._goes_on_sampling():
            try:
                space = self._sample()
                for each in self._guarded:
                    if self._is_in_doubt(each, space.free) or self._has_failed(each.launch):
                        each.alert()
                self._sleep_while_steady(space)
            except Exception:  # which `check` meets too, and reports
                for each in self._guarded:
                    each.alert()
                time.sleep(SAMPLE_SECONDS[1])

    def _sleep_while_steady(self, space: Space) -> None:
        """Wakes as often as the disk could fill. With cold caches, a bare look is a fraction of a sample."""
        least, most = SAMPLE_SECONDS
        inodes = inf if space.inodes is None else space.inodes / FASTEST_INODES_A_SECOND
        gap = min(max(min(space.beyond(1) / self._fill_rate, inodes), least), most)
        first = os.statvfs(self._folder)
        is_bare = not space.has_quota and not (self._allocated and self._allocated.is_counted)
        # It has lost at most this share of its margin, so the gap still holds.
        blocks = (space.free - space.beyond(1) * STEADY_SHARE) / first.f_frsize
        files = (space.inodes or 0) - ((space.inodes or 0) - RESERVE_INODES) * STEADY_SHARE
        for _ in range(ceil(STEADY_SECONDS / gap) if is_bare and space.beyond(1) > 0 else 1):
            time.sleep(gap)
            if (now := self._look()).f_bavail < blocks or now.f_favail < files:
                return
            if not self._guarded:
                return

    def _look(self) -> os.statvfs_result:
        """Notes if the disk is nearly full, or was so at any moment since the last look."""
        earlier, since = self._freed, self._freed_before
        freed = earlier or Freed(self._folder)
        before, now = freed.so_far(), os.statvfs(self._folder)
        if Space.seen_in(now).beyond(1) < freed.so_far() - (since if earlier else before):
            for each in self._guarded:
                each.saw_full_disk = True
        self._freed_before, self._freed = before, freed  # only now, as another thread may be looking too
        return now


def _is_far_over(launch: Launch, used: int) -> bool:
    return used > launch.limits.disk + launch.spec.extra_disk


def _bytes_on_disk(launch: Launch) -> int:
    return launch.disk_used.bytes - (launch.use.directory if launch.memory_room else 0)


class GuardedSandbox:
    """Implements `Sandbox`, around one of any runtime. It believes no end and no safe point unchecked."""

    def __init__(self, disk: HostDisk, sandbox: Sandbox, launch: Launch) -> None:
        self.launch = launch
        self.saw_full_disk = False
        self._disk = disk
        self._sandbox = sandbox
        self._verdict: Outcome | None = None
        self._killing: asyncio.Task[None] | None = None
        self._alerted = asyncio.Event()
        self._watching = asyncio.create_task(self._watch())

    def alert(self) -> None:
        """From any thread."""
        if not self._alerted.is_set():
            self._watching.get_loop().call_soon_threadsafe(self._alerted.set)

    async def next_event(self) -> SafePoint | Outcome:
        event = await self._sandbox.next_event()
        if isinstance(event, SafePoint) or event.cause in _OWN_FAULTS:
            return event
        if event == NO_ROOM:
            self._disk.pause_overcommit()
        await self._check(has_ended=True)
        self._watching.cancel()
        return self._verdict or event

    def set_due(self, due: bool) -> None:
        self._sandbox.set_due(due)

    async def freeze(self) -> OutputPositions | None:
        positions = await self._sandbox.freeze()
        await self._check()
        return None if self._verdict else positions

    async def stayed_frozen(self) -> bool:
        return await self._sandbox.stayed_frozen()

    async def resume(self) -> None:
        if not self._verdict:
            await self._sandbox.resume()

    async def kill(self) -> None:
        self._watching.cancel()
        await asyncio.shield(self._kill())

    def _kill(self) -> asyncio.Task[None]:
        self._disk.release(self)
        self._killing = self._killing or asyncio.create_task(self._sandbox.kill())
        return self._killing

    async def _check(self, has_ended: bool = False) -> None:
        if self._killing:
            return
        try:
            verdict = await asyncio.to_thread(self._disk.check, self, has_ended)
        except Exception as error:
            verdict = Outcome(Cause.HOST_FAULT, detail=f"the host's disk cannot be measured: {error}")
        if verdict and not self._verdict:
            self._verdict = verdict
            self._kill()

    async def _watch(self) -> None:
        while not self._killing:
            await self._check()
            await asyncio.sleep(RECHECK_SECONDS)
            await self._alerted.wait()
            self._alerted.clear()

"""The copy store as the agent uses it: off the event loop, and with the core told of every change."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Collection, Iterator
from contextlib import ExitStack, contextmanager

from tidepool.checkpoint.exchange import keep
from tidepool.checkpoint.store import CopyStore
from tidepool.host.core.departure import VERIFY_RATE
from tidepool.host.core.events import Checked, Checking, Copy, CopyDamaged, MemoryPinned, Persisted
from tidepool.host.memory_budget import MemoryBudget
from tidepool.host.mishaps import Mishaps
from tidepool.host.tasks import Spawn, Tell
from tidepool.model.errors import TidepoolError
from tidepool.model.ids import JobId
from tidepool.model.job import Checkpoint, JobRecord
from tidepool.tasks import in_thread

log = logging.getLogger(__name__)

SWEEP_EVERY_SECONDS = 600.0
EARLY_CHECK_SECONDS = 3.0  # of a start, for copies that no job of this host's waits for
REREAD_SECONDS = (10.0, 600.0)  # least and most
TRIM_AGAIN_SECONDS = 0.25  # a transfer may still have held what was given up


async def verify_what_is_left(
    store: CopyStore, mishaps: Mishaps, first: Collection[JobId] = ()
) -> tuple[list[tuple[JobId, Copy]], list[JobId]]:
    """An earlier run's copies that are still good (rule 15), and the jobs whose copies are left for later.

    A full store takes minutes to read, and the jobs that are `first` stand still meanwhile.
    """
    later, until = [], time.monotonic() + EARLY_CHECK_SECONDS
    for job in sorted(store.jobs(), key=lambda job: (job not in first, store.used(job))):
        if job in first or time.monotonic() + store.used(job) / VERIFY_RATE < until:
            await _verify_left(store, mishaps, job)
        else:
            later.append(job)
    copies = [
        (job, Copy(each, *store.sizes(job, each))) for job in store.jobs() for each in store.versions(job)
    ]
    return copies, later


async def _verify_left(store: CopyStore, mishaps: Mishaps, job: JobId) -> None:
    for checkpoint in store.unverified(job):
        with mishaps.containing(job, "verifying a copy"):
            await in_thread(_is_good, store.verify, job, checkpoint)


class StoreAdapter:
    def __init__(
        self, store: CopyStore, spawn: Spawn, tell: Tell, is_held: Callable[[JobId], bool], mishaps: Mishaps
    ) -> None:
        self.store = store
        self.mishaps = mishaps
        self.before_drop: Callable[[], Awaitable[None]] | None = None
        # As the core last said:
        self.is_crowded = False
        self.overflow_room = store.room()  # for more held pages, on the disk
        self._spawn = spawn
        self.memory = MemoryBudget(store, spawn, tell, self.keep_to_limits, mishaps)
        self._tell = tell
        self._is_held = is_held
        self._is_trimming = False
        self._unchecked: set[JobId] = set()
        self._dropping: list[tuple[JobId, Checkpoint]] = []
        self._clearing: dict[JobId, asyncio.Task[None]] = {}

    def will_keep(self, job: JobId, checkpoint: Checkpoint) -> bool:
        is_going = job in self._clearing or (job, checkpoint) in self._dropping
        return not is_going and checkpoint in self._listed(job)

    def describe(self, job: JobId, checkpoint: Checkpoint) -> Copy:
        in_memory = checkpoint not in self.store.versions(job)
        return Copy(checkpoint, *self.store.sizes(job, checkpoint), in_memory)

    @contextmanager
    def noticing_damage(self, job: JobId) -> Iterator[None]:
        """Any reader may find a copy rotten, and the store then stops listing it."""
        before = self._listed(job)
        try:
            yield
        finally:
            for checkpoint in before:
                if checkpoint not in self._listed(job):
                    self._tell(CopyDamaged(job, checkpoint))  # means nothing if the core has dropped it

    async def verify(self, job: JobId, checkpoint: Checkpoint) -> None:
        with self.mishaps.containing(job, "verifying a copy"):
            is_good = await in_thread(_is_good, self.store.verify, job, checkpoint)
            if not is_good and checkpoint not in self.store.in_memory(job):
                self._tell(CopyDamaged(job, checkpoint))

    def check_later(self, jobs: list[JobId]) -> None:
        async def check() -> None:
            for job in jobs:
                await _verify_left(self.store, self.mishaps, job)
                good = (each for each in self.store.versions(job) if self.will_keep(job, each))
                self._tell(Checked(job, tuple(self.describe(job, each) for each in good)))
                self._unchecked.remove(job)

        self._unchecked.update(jobs)
        for job in jobs:
            self._tell(Checking(job, self.store.used(job)))
        self._spawn(check())

    async def persist(self, job: JobId, checkpoint: Checkpoint) -> None:
        with self.mishaps.containing(job, "writing a copy"):
            try:
                with self.noticing_damage(job):
                    if own := self.store.lent(job, checkpoint):
                        await in_thread(keep, self.store, job, own)
                    else:
                        await in_thread(self.store.persist, job, checkpoint)
            except (TidepoolError, OSError) as error:
                log.warning("Job %s: cannot write checkpoint %d: %s", job, checkpoint.number, error)
        is_kept = self.will_keep(job, checkpoint) and checkpoint in self.store.versions(job)
        self._tell(Persisted(job, checkpoint, self.describe(job, checkpoint) if is_kept else None))

    def keep_to_limits(self) -> None:
        if not self._is_trimming and self.store.needs_trim():
            self._is_trimming = True
            self._spawn(self._trim())

    def drop(self, job: JobId, checkpoint: Checkpoint) -> None:
        if self._has_use_for(job):
            self._dropping.append((job, checkpoint))
            task = self._spawn(self._drop(job, checkpoint))
            task.add_done_callback(lambda _: self._dropping.remove((job, checkpoint)))
        else:
            self._clear(job)

    def drop_outlived(self, job: JobId, record: JobRecord) -> None:
        """The core does this for the copies that it knows of, which the doubted are not."""
        doubted = () if job in self._unchecked else self.store.doubted(job)  # which may yet serve as bases
        for checkpoint in filter(record.has_outlived, doubted):
            self.drop(job, checkpoint)

    def tidy(self, job: JobId, *, is_settled: bool = False) -> None:
        """Deletes the folder of a job that the host has nothing more to do with."""
        if not (self._is_held if is_settled else self._has_use_for)(job) and self.store.has(job):
            self._clear(job)

    async def open_for(self, job: JobId) -> None:
        """Call before adding to a job, so that no deletion decided earlier can take the new copy."""
        if clearing := self._clearing.get(job):
            await asyncio.wait([clearing])

    async def _drop(self, job: JobId, checkpoint: Checkpoint) -> None:
        if self.before_drop:
            await self.before_drop()
        with self.noticing_damage(job):  # it may go on to compact the rest
            await self._delete(job, lambda: self.store.drop(job, checkpoint))

    async def _trim(self) -> None:
        try:
            while self.store.needs_trim():
                with ExitStack() as noticing:
                    for job in self.store.jobs():
                        noticing.enter_context(self.noticing_damage(job))
                    await in_thread(self.store.trim)
                if self.memory.drafts_overdraw:
                    for job in filter(self.store.memory_used, self.store.jobs()):
                        self._tell(MemoryPinned(job))
                await asyncio.sleep(TRIM_AGAIN_SECONDS)
        except (TidepoolError, OSError) as error:
            log.warning("Cannot give back the store's space: %s", error)
        self._is_trimming = False

    async def keep_swept(self) -> None:
        """Deletes remains that the host does not vouch for, once no transfer has come to resume them."""
        idle: set[JobId] = set()
        while True:
            await asyncio.sleep(SWEEP_EVERY_SECONDS)
            was_idle, idle = idle, {job for job in self.store.jobs() if not self._has_use_for(job)}
            for job in idle & was_idle:
                self._clear(job)

    async def keep_rereading(self) -> None:
        """Vouches again for a copy that could not be read for a while, as for want of descriptors."""
        least, most = REREAD_SECONDS
        waits: dict[tuple[JobId, Checkpoint], tuple[float, float]] = {}  # each one's pause, and what is left
        while True:
            await asyncio.sleep(least)
            jobs = (job for job in self.store.jobs() if job not in self._unchecked)
            doubted = [(job, each) for job in jobs for each in self.store.doubted(job)]
            waits = {each: waits.get(each, (least, least)) for each in doubted}
            for (job, checkpoint), (pause, left) in waits.items():
                if left > least:
                    waits[job, checkpoint] = pause, left - least
                    continue
                waits[job, checkpoint] = (longer := min(2 * pause, most)), longer
                with self.mishaps.containing(job, "verifying a copy"):
                    is_good = await in_thread(_is_good, self.store.reread, job, checkpoint)
                    if is_good and self.will_keep(job, checkpoint):
                        self._tell(Persisted(job, checkpoint, self.describe(job, checkpoint)))

    def _has_use_for(self, job: JobId) -> bool:
        """A copy that could not be read may be sound, and only the ledger may end it (rule 5)."""
        return self._is_held(job) or bool(self.store.doubted(job))

    def _listed(self, job: JobId) -> tuple[Checkpoint, ...]:
        return self.store.in_memory(job) + self.store.versions(job)  # in the order in which one may move

    def _clear(self, job: JobId) -> None:
        if job not in self._clearing:
            self._clearing[job] = task = self._spawn(self._delete(job, lambda: self.store.drop_job(job)))
            task.add_done_callback(lambda _: self._clearing.pop(job))

    async def _delete(self, job: JobId, deletion: Callable[[], None]) -> None:
        with self.mishaps.containing(job, "deleting a copy"):
            try:
                await in_thread(deletion)
            except OSError as error:
                log.warning("Job %s: cannot delete a copy: %s", job, error)


def _is_good(read: Callable[[JobId, Checkpoint], bool], job: JobId, checkpoint: Checkpoint) -> bool:
    try:
        return read(job, checkpoint)
    except (OSError, MemoryError) as error:
        log.warning("Job %s: cannot read checkpoint %d: %s", job, checkpoint.number, error)
        return False

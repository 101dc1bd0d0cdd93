"""A host's copies: for each job, a set of immutable versions. See docs/formats/copy-store.md."""

from __future__ import annotations

import re
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path

from tidepool import durable
from tidepool.checkpoint.disk.job_store import JobStore, Standing
from tidepool.checkpoint.disk.room import Room, Rooms, full_disk_as_no_room, unless_read_only
from tidepool.checkpoint.disk.version import Reader
from tidepool.checkpoint.errors import BadCopy, NoCopy
from tidepool.checkpoint.pages import PageSource
from tidepool.checkpoint.restore import comparing
from tidepool.checkpoint.restore.arriving import Arriving
from tidepool.checkpoint.restore.directory import restore
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import Array
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.checkpoint.tree import throw_away, trash_of
from tidepool.checkpoint.wire.arrival import Arrival, Arrivals
from tidepool.checkpoint.wire.serving import Relayed, Stored
from tidepool.checkpoint.wire.source import Source
from tidepool.durable import open_versioned_directory
from tidepool.files import bundle
from tidepool.model.formats import Format
from tidepool.model.ids import JOB_ID_PATTERN, JobId
from tidepool.model.job import Checkpoint
from tidepool.model.limits import check_job_id


class CopyStore:
    """Thread-safe. The methods up to `take_back` only touch memory, and may be called on the event loop.
    Everything else blocks, the constructor included."""

    def __init__(self, root: Path, limit: int, on_damage: Callable[[str], None] = lambda _: None) -> None:
        """Opens or makes the store, which takes at most `limit` bytes. What it finds is unverified."""
        self._on_damage = on_damage
        open_versioned_directory(root, Format.COPY_STORE, on_damage)
        if durable.read_version(root, Format.COPY_STORE) != Format.COPY_STORE.version:
            with suppress(OSError):  # a disk that is too full for this takes no record either
                durable.mark_version(root, Format.COPY_STORE)
        with unless_read_only():
            root.chmod(0o700)
            throw_away(root / "standbys", trash_of(root))  # which 0.3.0 kept
        self._jobs_directory = root / "jobs"
        durable.make_directory(self._jobs_directory)
        for directory in (root, self._jobs_directory):  # a run that was killed may have left them unsynced
            durable.sync_directory(directory)
        spill.use_directory(root)
        self.arrivals = Arrivals()
        self._room = Room(root, limit, partial(self._give_up_caches, in_memory=False))
        self._memory = Room(None, 0, partial(self._give_up_caches, in_memory=True))
        self._rooms = Rooms(self._room, self._memory)
        self._lent: dict[JobId, dict[Checkpoint, Source]] = {}
        self._lock = threading.Lock()
        self._job_stores: dict[JobId, JobStore] = {}
        for directory in self._jobs_directory.iterdir():
            if re.match(JOB_ID_PATTERN, directory.name):
                job_store = self.job_store(directory.name)
                job_store.recover()
                if not job_store.listed(Standing.UNVERIFIED):
                    with unless_read_only():
                        self.drop_job(directory.name)

    def jobs(self) -> list[JobId]:
        """Every job that has anything here, a broken transfer's remains included."""
        with self._lock:
            return sorted(self._job_stores.keys() | self._lent.keys())

    def has(self, job: JobId) -> bool:
        return job in self._job_stores or job in self._lent

    def versions(self, job: JobId) -> tuple[Checkpoint, ...]:
        """What this run has verified and synced, oldest first: the copies that the host may vouch for."""
        job_store = self._job_stores.get(job)
        return job_store.listed(Standing.VERIFIED) if job_store else ()

    def in_memory(self, job: JobId) -> tuple[Checkpoint, ...]:
        """Drafts, and what has been lent: the versions that can only be sent."""
        job_store = self._job_stores.get(job)
        return (*(job_store.listed(Standing.IN_MEMORY) if job_store else ()), *self._lent.get(job, {}).copy())

    def sizes(self, job: JobId, checkpoint: Checkpoint) -> tuple[int, int]:
        """The disk that a version would take alone, and what it added. Dead space is free for the asking."""
        version = job_store.versions.get(checkpoint) if (job_store := self._job_stores.get(job)) else None
        return (version.size, version.added) if version else (0, 0)

    def unverified(self, job: JobId) -> tuple[Checkpoint, ...]:
        """What an earlier run left or this one could not read, until it has been read whole."""
        job_store = self._job_stores.get(job)
        return job_store.listed(Standing.UNVERIFIED) if job_store else ()

    def doubted(self, job: JobId) -> tuple[Checkpoint, ...]:
        """Those, and what was set aside but may be sound all the same. See `reread`."""
        job_store = self._job_stores.get(job)
        return job_store.doubted() if job_store else ()

    def used(self, job: JobId | None = None) -> int:
        """Bytes of disk taken or reserved, by one job or by all."""
        return self._room.used(job)

    def room(self) -> int:
        """What is left of the limit."""
        return max(self._room.limit - self._room.used(), 0)

    def set_limit(self, limit: int) -> None:
        """A limit below what is used refuses new copies and deletes nothing."""
        self._room.limit = limit

    def memory_used(self, job: JobId | None = None) -> int:
        """By drafts."""
        return self._memory.used(job)

    def set_memory_limit(self, limit: int) -> None:
        """At first 0. A limit below what is used refuses new drafts, and `trim` then gives some up."""
        self._memory.limit = limit

    def written(self) -> int:
        """Bytes of pages and records, since the store was opened."""
        return self._rooms.written_bytes

    def needs_trim(self) -> bool:
        if self._memory.used() > self._memory.limit:
            return True
        is_over = self._room.used() > self._room.limit
        return is_over and any(job_store.has_dead_pages for job_store in self._job_stores.copy().values())

    def lend(self, job: JobId, source: Source) -> None:
        """Lets transfers send a version that the store does not keep, until it is dropped."""
        with self._lock:
            self._lent.setdefault(job, {})[source.manifest.checkpoint] = source

    def lent(self, job: JobId, checkpoint: Checkpoint) -> Source | None:
        return self._lent.get(job, {}).get(checkpoint)

    def take_back(self, job: JobId, checkpoint: Checkpoint) -> bool:
        """Stops listing what was lent, and says whether it was. The last reference frees its memory."""
        with self._lock:
            source = self._lent.get(job, {}).pop(checkpoint, None)
            if not self._lent.get(job, True):
                del self._lent[job]
        return source is not None

    def trim(self) -> None:
        """Gives up what it may, to get under both limits: dead space first, and then drafts."""
        for room in (self._memory, self._room):
            steps = self._give_up_caches(in_memory=room is self._memory)
            while room.used() > room.limit and next(steps, True) is None:
                pass
        for job_store in sorted(
            self._job_stores.copy().values(), key=lambda each: -self._memory.used(each.job)
        ):
            if self._memory.used() > self._memory.limit:
                for draft in job_store.listed(Standing.IN_MEMORY):
                    job_store.drop_draft(draft)
                job_store.sweep(in_memory=True, every_page=True)

    def materialise(self, job: JobId, checkpoint: Checkpoint, directory: Path) -> bytes:
        """Writes a version into an empty or new directory, verifying it whole, and returns its `extra`.

        Raises `NoCopy`, `NoRoom`, or `BadCopy` once the copy has been set aside. After any failure the
        directory is the caller's to remove, as `tree.remove_tree` can.
        """
        job_store = self.existing_job_store(job)
        with self.pages(job, checkpoint) as pages:
            restore(pages, directory)
        job_store.credit(checkpoint)
        return pages.manifest.extra

    @contextmanager
    def pages(self, job: JobId, checkpoint: Checkpoint) -> Iterator[PageSource]:
        """They stay readable whatever is dropped. Reading one that is wrong sets the version aside."""
        job_store = self.existing_job_store(job)
        with job_store.open(checkpoint) as reader:
            yield PageSource(reader, partial(job_store.guarding, checkpoint))

    @contextmanager
    def arriving_pages(
        self, job: JobId, checkpoint: Checkpoint, stop: threading.Event
    ) -> Iterator[PageSource]:
        """As `pages`. This and each read wait for a transfer, or raise `NoCopy` once `stop` is set."""

        def is_here() -> bool:
            return checkpoint in self.versions(job)

        def having(rows: Array | None) -> AbstractContextManager[Arrival | None]:
            return self.arrivals.having(job, checkpoint, rows, is_here, stop)

        with Arriving(having, lambda: self.existing_job_store(job).open(checkpoint)) as reader:
            yield PageSource(reader, partial(self.guarding, job, checkpoint))

    def is_packed_as(self, job: JobId, checkpoint: Checkpoint, entries: list[bundle.Entry]) -> bool:
        """Whether a bundle with that index is the version. Raises as `materialise` does."""
        job_store = self.existing_job_store(job)
        with job_store.open(checkpoint) as reader, job_store.guarding(checkpoint):
            is_same = comparing.is_same(entries, reader)
            reader.watch.check()
        if not is_same:
            self._on_damage(f"an export of job {job}")
        return is_same

    def manifest(self, job: JobId, checkpoint: Checkpoint) -> Manifest:
        with self.existing_job_store(job).open(checkpoint) as reader:
            return reader.manifest

    def persist(self, job: JobId, checkpoint: Checkpoint) -> None:
        """Makes a draft one of `versions`. Raises `NoCopy` or `NoRoom`."""
        job_store = self.existing_job_store(job)
        if checkpoint not in self.versions(job):
            with full_disk_as_no_room():
                job_store.persist(checkpoint)

    def verify(self, job: JobId, checkpoint: Checkpoint) -> bool:
        """Reads a version whole. A good one is listed from now on, and a bad one is set aside.

        After an `OSError`, which says nothing about it, it is `unverified`.
        """
        if checkpoint in self._lent.get(job, ()):
            return True  # it is checked as it is sent
        job_store = self._job_stores.get(job)
        return job_store is not None and job_store.verify(checkpoint)

    def reread(self, job: JobId, checkpoint: Checkpoint) -> bool:
        """As `verify`, even if it was set aside."""
        job_store = self._job_stores.get(job)
        return job_store is not None and job_store.verify(checkpoint, Standing.SET_ASIDE)

    def drop(self, job: JobId, checkpoint: Checkpoint) -> None:
        """Deletes one version, if it is here. Those who are reading it finish undisturbed."""
        self.take_back(job, checkpoint)
        if job_store := self._job_stores.get(job):
            job_store.drop(checkpoint)
            job_store.compact()

    def drop_job(self, job: JobId) -> None:
        """Deletes all of a job. A transfer that is still arriving fails with `NoCopy`."""
        with self._lock:
            self._lent.pop(job, None)
        if job_store := self._job_stores.get(job):
            job_store.delete()
            self.arrivals.discard(job_store)
            with self._lock:
                if self._job_stores.get(job) is job_store:
                    del self._job_stores[job]

    @contextmanager
    def source(self, job: JobId, checkpoint: Checkpoint, stop: threading.Event) -> Iterator[Source]:
        """For `transfer`. If the version is `arrivals.expecting`, this waits until it begins, or `stop`."""
        with ExitStack() as cleanup:

            def open_base(have: Sequence[Checkpoint]) -> Reader | None:
                found = filter(None, map(self.existing_job_store(job).open_if_verified, reversed(have)))
                base = next(found, None)
                return base and cleanup.enter_context(base)

            source = self.lent(job, checkpoint)
            if source is None and checkpoint not in self.versions(job) + self.in_memory(job):
                arrival = cleanup.enter_context(self.arrivals.following(job, checkpoint, stop))
                source = Relayed(arrival, self.arrivals, stop, open_base) if arrival else None
            if source is None:
                job_store = self.existing_job_store(job)
                reader, version = (
                    cleanup.enter_context(job_store.open(checkpoint)),
                    job_store.versions.get(checkpoint),
                )
                source = Stored(reader, version.delta if version else None, open_base)
            yield source

    @contextmanager
    def guarding(self, job: JobId, checkpoint: Checkpoint) -> Iterator[None]:
        """Stops listing the version if reading it raises `BadCopy`."""
        try:
            with spill.Watch().explaining():
                yield
        except BadCopy as error:
            if self.take_back(job, checkpoint):
                self._on_damage(f"checkpoint {checkpoint.number} of job {job}")
            elif job_store := self._job_stores.get(job):
                job_store.set_aside(checkpoint, error)
            raise

    def job_store(self, job: JobId) -> JobStore:
        """For `transfer`, like `existing_job_store` and `arrivals`."""
        check_job_id(job)
        with self._lock:
            if job not in self._job_stores:
                self._job_stores[job] = JobStore(
                    job, self._jobs_directory / job, self._rooms, self._on_damage
                )
            return self._job_stores[job]

    def existing_job_store(self, job: JobId) -> JobStore:
        if job_store := self._job_stores.get(job):
            return job_store
        raise NoCopy(f"This host has no copy of job {job[:40]}.")

    def _give_up_caches(self, in_memory: bool) -> Iterator[None]:
        """The cheapest to lose goes first. It pauses after each, in case that was enough."""
        for every_page in (False, True):
            for job_store in self._job_stores.copy().values():
                job_store.sweep(in_memory=in_memory, every_page=every_page)
                yield
            self.arrivals.discard_all(in_memory)
            yield

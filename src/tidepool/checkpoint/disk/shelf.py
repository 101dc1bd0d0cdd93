"""All that the store has of one job, and the order of the writes that change it.

A version exists once its record does, and a record is written only after the pages that it names are
synced. Its slots are released only once its removal or replacement is synced.
"""

from __future__ import annotations

import logging
import re
import shutil
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from enum import Enum
from pathlib import Path

from tidepool import durable
from tidepool.checkpoint.disk import read_back
from tidepool.checkpoint.disk.heap import Claim, Heap, PageFile, highest
from tidepool.checkpoint.disk.room import Reservation, Room
from tidepool.checkpoint.disk.version import (
    READ_PAGES,
    Draft,
    Reader,
    Table,
    read_record,
    record_bytes,
    write_record,
)
from tidepool.checkpoint.errors import BadCopy, NoCopy
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import BLOCK_PAGES, PAGE, Array, block_pages, np
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.model.ids import JobId
from tidepool.model.job import Checkpoint

log = logging.getLogger(__name__)

_PAGES = "pages"
_FOLD_ROWS = 4096  # at a time
_RECORD = re.compile(r"([0-9]+)-([0-9]+)-([0-9a-f]{64})\.version")


class Standing(Enum):
    VERIFIED = "verified"
    UNVERIFIED = "unverified"
    SET_ASIDE = "set aside"


class JobShelf:
    def __init__(self, job: JobId, directory: Path, room: Room, on_damage: Callable[[str], None]) -> None:
        self.job = job
        self._on_damage = on_damage
        self.directory = directory
        self.alarms = 0  # how often a bad copy has been found
        self.may_defer = True  # until work left for after a pause fails, which loses that capture
        self._room = room
        self._lock = threading.RLock()  # held across syncs, so listing does without it
        self._standings: dict[Checkpoint, Standing] = {}
        self._claims: dict[Checkpoint, Claim] = {}
        self._heap: Heap | None = None
        self._measuring = threading.Lock()
        self.deleted = False

    def recover(self) -> None:
        """Takes stock of what an earlier run left."""
        for path in self.directory.iterdir():
            if match := _RECORD.fullmatch(path.name):
                self._standings[Checkpoint(int(match[1]), int(match[2]), match[3])] = Standing.UNVERIFIED
            elif path.name.startswith(durable.TEMPORARY_PREFIX) or (
                path.suffix == ".delta" and not path.with_suffix(".version").exists()
            ):
                path.unlink()
        if not self._standings:
            (self.directory / _PAGES).unlink(missing_ok=True)
        durable.sync_directory(self.directory)  # a run that was killed may have left a rename unsynced
        self.measure()

    def listed(self, standing: Standing) -> tuple[Checkpoint, ...]:
        found = (checkpoint for checkpoint, its in self._standings.copy().items() if its is standing)
        return tuple(sorted(found, key=lambda name: (name.number, name.epoch, name.root)))

    def delta_path(self, checkpoint: Checkpoint) -> Path:
        return self._record_path(checkpoint).with_suffix(".delta")

    def measure(self) -> None:
        with self._measuring:
            if self.deleted:
                return
            size = 0
            for path in self.directory.glob("*"):
                with suppress(FileNotFoundError):
                    size += path.stat().st_blocks * 512
            self._room.set_stored(self.job, size)

    def open(self, checkpoint: Checkpoint) -> Reader:
        with self._lock, self.guarding(checkpoint):
            if self._standings.get(checkpoint, Standing.SET_ASIDE) is Standing.SET_ASIDE:
                raise NoCopy(
                    f"This host has no good copy of checkpoint {checkpoint.number} of job {self.job}."
                )
            heap, watch = self._load(), spill.Watch()
            encoded, table = read_record(self._record_path(checkpoint))
            return Reader(heap, self.measure, watch, Manifest(encoded, self.job, checkpoint), table)

    def open_if_verified(self, checkpoint: Checkpoint | None) -> Reader | None:
        if checkpoint is not None and self._standings.get(checkpoint) is Standing.VERIFIED:
            with suppress(NoCopy, BadCopy):
                return self.open(checkpoint)
        return None

    def draft(self, watch: spill.Watch) -> Draft:
        with self._lock:
            return Draft(self._load(), self.measure, watch, self._room, Reservation(self.job))

    def commit(self, draft: Draft, manifest: Manifest, table: Table, alarms: int | None = None) -> None:
        """Lists a version. If it rests on pages that were not read back, pass `alarms` from before."""
        checkpoint = manifest.checkpoint
        draft.spend(record_bytes(manifest))
        draft.file.sync()
        self._read_back_shared(draft, manifest, table)
        with self._lock:
            heap = self._load()
            if alarms not in (None, self.alarms):
                raise NoCopy(f"A copy of job {self.job} that the new one builds on has gone bad.")
            if self._standings.get(checkpoint) is Standing.VERIFIED:
                return
            self._record(heap, checkpoint, manifest.encoded, table, draft.watch)
            self._standings[checkpoint] = Standing.VERIFIED
            for bad in self.listed(Standing.SET_ASIDE):
                if bad.number <= checkpoint.number:
                    self.drop(bad)

    def _read_back_shared(self, draft: Draft, manifest: Manifest, table: Table) -> None:
        since = read_back.now() - read_back.trusted_seconds(int(manifest.page_counts.sum()) * PAGE)
        try:
            with Reader(draft.heap, lambda: None, draft.watch, manifest, table) as new:
                new.verify(since, draft.new)
        except BadCopy:
            draft.watch.check()
            for older in self.listed(Standing.VERIFIED):
                self.verify(older)
            raise NoCopy(f"A copy of job {self.job} that the new one builds on has gone bad.") from None

    def verify(self, checkpoint: Checkpoint) -> bool:
        """Reads a version whole, from the disk itself."""
        with suppress(OSError):  # `open` will say
            read_back.evict(self._record_path(checkpoint))
        try:
            with self.open(checkpoint) as reader, self.guarding(checkpoint):
                reader.verify()
        except (NoCopy, BadCopy):
            return False
        return self.credit(checkpoint)

    def credit(self, checkpoint: Checkpoint) -> bool:
        """Call once a version has been read whole. Says whether it is listed."""
        with self._lock:
            if self._standings.get(checkpoint) is Standing.UNVERIFIED:
                self._standings[checkpoint] = Standing.VERIFIED
            return self._standings.get(checkpoint) is Standing.VERIFIED

    @contextmanager
    def guarding(self, checkpoint: Checkpoint) -> Iterator[None]:
        """Sets the version aside if reading it raises `BadCopy`."""
        try:
            with spill.Watch().explaining():
                yield
        except BadCopy as error:
            self.set_aside(checkpoint, error)
            raise

    def set_aside(self, checkpoint: Checkpoint, reason: BadCopy) -> None:
        log.warning("Setting aside checkpoint %d of job %s: %s", checkpoint.number, self.job, reason)
        self._on_damage(f"checkpoint {checkpoint.number} of job {self.job}")
        with self._lock:
            self.alarms += 1
            if checkpoint in self._standings:
                self._standings[checkpoint] = Standing.SET_ASIDE
            for delta in self.directory.glob("*.delta"):  # one may have been made from the bad page
                with suppress(OSError):
                    delta.unlink()
        for other in self.listed(Standing.VERIFIED):  # they may share the bad page
            self.verify(other)

    def drop(self, checkpoint: Checkpoint) -> None:
        with self._lock:
            if checkpoint not in self._standings:
                return
            heap = self._load()
            del self._standings[checkpoint]
            self._record_path(checkpoint).unlink(missing_ok=True)
            self.delta_path(checkpoint).unlink(missing_ok=True)
            durable.sync_directory(self.directory)
            vacated = self._claims.pop(checkpoint, None) or Claim()
            try:
                self._fold(heap, vacated)
            except (OSError, BadCopy) as error:
                log.warning("Could not fold the copies of job %s, which are unharmed: %s", self.job, error)
            heap.release(vacated)
            self.measure()

    def delete(self) -> None:
        with self._lock:
            with self._measuring:
                self.deleted = True
            self._standings.clear()
            if self._heap:
                self._heap.abandon()
            with suppress(FileNotFoundError):
                for record in self.directory.glob("*.version"):  # first, so that none outlasts its pages
                    record.unlink()
                durable.sync_directory(self.directory)
                shutil.rmtree(self.directory)
            durable.sync_directory(self.directory.parent)
            self._room.set_stored(self.job, 0)

    def _record_path(self, checkpoint: Checkpoint) -> Path:
        return self.directory / f"{checkpoint.epoch}-{checkpoint.number}-{checkpoint.root}.version"

    def _load(self) -> Heap:
        if self.deleted:
            raise NoCopy(f"Job {self.job} has been dropped from this host.")
        if not (self.directory / _PAGES).exists():
            durable.make_directory(self.directory)
            (self.directory / _PAGES).touch(0o600)
            durable.sync_directory(self.directory)
        if self._heap is None:
            heap, watch = Heap(self.directory / _PAGES), spill.Watch()
            for checkpoint in self._standings:
                try:
                    self._claims[checkpoint] = heap.hold(read_record(self._record_path(checkpoint))[1].slots)
                except BadCopy as error:
                    log.warning("Setting aside a copy of job %s: %s", self.job, error)
                    self._on_damage(f"checkpoint {checkpoint.number} of job {self.job}")
                    self._standings[checkpoint] = Standing.SET_ASIDE
            watch.check()
            heap.sweep()
            self._heap = heap
        return self._heap

    def _record(
        self,
        heap: Heap,
        checkpoint: Checkpoint,
        manifest: bytes | memoryview,
        table: Table,
        watch: spill.Watch,
    ) -> None:
        """Writes or replaces a version's record, and its claim."""
        claim = heap.hold(table.slots)  # first, so that the record's check covers it
        with ExitStack() as on_failure:
            on_failure.callback(heap.release, claim)
            write_record(self._record_path(checkpoint), manifest, table, watch)
            on_failure.pop_all()
        former, self._claims[checkpoint] = self._claims.get(checkpoint), claim
        if former:
            heap.release(former)

    def _fold(self, heap: Heap, vacated: Claim) -> None:
        """Copies loose pages into the homes that a dropped version left, so that reads stay sequential."""
        survivors = self.listed(Standing.VERIFIED)
        if not survivors:
            return
        watch = spill.Watch()
        table = read_record(self._record_path(survivors[0]))[1]
        places = spill.zeros(max(highest(table.slots), (highest(table.homes) + 1) * BLOCK_PAGES) + 1, "<u4")
        with closing(heap.open()) as file:
            parts = (
                Table(table.slots[span], table.homes[span])
                for span in spill.spans(len(table.homes), _FOLD_ROWS)
            )
            if not sum(_copy_home(part, places, heap, vacated, file) for part in parts):
                return
            file.sync()
        for checkpoint in survivors:
            manifest, moved = read_record(self._record_path(checkpoint))
            _follow(moved.slots, places)
            heap.hold(moved.slots, self._claims[checkpoint])  # if the write fails, either record may stay
            self._record(heap, checkpoint, manifest, moved, watch)


def _copy_home(table: Table, places: Array, heap: Heap, vacated: Claim, file: PageFile) -> int:
    """Returns how many pages it copied. `places` has the new slot of each that has moved, or else 0."""
    sources, targets = _moves(table)
    unused = (places[sources] == 0) & (places[targets] == 0)
    if not unused.any():
        return 0
    sources, targets = sources[unused], targets[unused]
    free = heap.take_over(vacated, targets)
    sources, targets = sources[free], targets[free]
    for start in range(0, len(sources), READ_PAGES):
        part = slice(start, start + READ_PAGES)
        file.write(targets[part], file.read(sources[part]))
    places[sources] = places[targets] = targets  # the second keeps another row from taking the same home
    return len(sources)


def _moves(table: Table) -> tuple[Array, Array]:
    """The slots that are away from home, in order, and a distinct home slot for each."""
    homes = block_pages(table.homes)
    away = (table.slots != homes) & (table.slots != 0) & (table.homes != 0)[:, None]
    targets, first = np.unique(homes[away], return_index=True)
    sources, first = np.unique(table.slots[away][first], return_index=True)
    return sources, targets[first]


def _follow(slots: Array, places: Array) -> None:
    for span in spill.spans(len(slots)):
        part = slots[span]
        moved = places[np.where(part < len(places), part, 0)]
        part[moved != 0] = moved[moved != 0]

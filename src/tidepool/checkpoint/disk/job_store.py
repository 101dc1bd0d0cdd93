"""All that the store has of one job, and the order of the writes that change it.

A version is on the disk once its record is, and a record is written only after the pages that it names are
synced. Its slots are released only once its removal or replacement is synced. A draft has no record.
"""

from __future__ import annotations

import logging
import re
import shutil
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from enum import Enum
from pathlib import Path

from tidepool import durable
from tidepool.checkpoint import packs
from tidepool.checkpoint.disk import compaction, pages
from tidepool.checkpoint.disk.heap import Heaps, SlotSet
from tidepool.checkpoint.disk.record import Table, read_record, record_bytes, write_record
from tidepool.checkpoint.disk.room import Reservation, Rooms, unless_read_only
from tidepool.checkpoint.disk.version import PendingVersion, Reader, is_in_memory
from tidepool.checkpoint.errors import BadCopy, NoCopy, NoRoom, Unreadable
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import BLOCK, BLOCK_PAGES, PAGE, Array, np
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.checkpoint.wire.delta import Delta
from tidepool.model.ids import JobId
from tidepool.model.job import Checkpoint

log = logging.getLogger(__name__)

_PAGES = "pages"
_RECORD = re.compile(r"([0-9]+)-([0-9]+)-([0-9a-f]{64})\.version")


class Standing(Enum):
    VERIFIED = "verified"
    IN_MEMORY = "in memory"  # a draft
    UNVERIFIED = "unverified"
    SET_ASIDE = "set aside"


GOOD = (Standing.VERIFIED, Standing.IN_MEMORY)


@dataclass
class Version:
    standing: Standing
    claim: SlotSet = field(default_factory=SlotSet)
    size: int = 0  # on the disk, if it were the only one
    added: int = 0  # to the disk, when it was written
    live: Array | None = None  # the slots' worth of its pages in each zone of the disk
    delta: Delta | None = None
    held: tuple[Manifest, Table, spill.Watch] | None = None  # in place of a record
    claims_all: bool = False  # until its record has been read, any page may be its own
    was_wrong: bool = False  # its bytes were read, and did not match
    is_bad: bool = False  # so they were again later, since a disk may give wrong bytes just once


def _live_in_memory(table: Table) -> tuple[Array, Array]:
    """The packs in memory that it has pages of, and the bytes of each that are those pages' share."""
    some = [(its := table.addresses[span])[is_in_memory(its)] for span in spill.spans(len(table.addresses))]
    firsts, wanted = np.unique(
        packs.packs_of(np.concatenate([np.zeros(0, np.uint64), *some])), return_counts=True
    )
    return firsts, wanted * packs.weights(firsts)


def _gather(writer: PendingVersion, manifest: Manifest, table: Table) -> None:
    """Packs again what is left of earlier drafts' emptiest packs, which would keep their memory for ever."""
    firsts, live = _live_in_memory(table)
    if packs.lengths(firsts).sum() > compaction.DRAFTS_AT * live.sum():
        sparse = firsts[2 * live < packs.lengths(firsts)]
        with suppress(NoRoom):
            writer.rewrite(manifest, table, lambda its: np.isin(packs.packs_of(its), sparse))


class JobStore:
    def __init__(self, job: JobId, directory: Path, rooms: Rooms, on_damage: Callable[[str], None]) -> None:
        self.job = job
        self.directory = directory
        self.alarms = 0  # how often a bad copy has been found
        self.deleted = False
        self.versions: dict[Checkpoint, Version] = {}
        self._on_damage = on_damage
        self._rooms = rooms
        self._lock = threading.RLock()  # held across syncs, so listing does without it
        self._heaps: Heaps | None = None
        self._measuring = threading.Lock()
        self._compacting = threading.Lock()

    def recover(self) -> None:
        """Takes stock of what an earlier run left. Format 1 kept deltas too."""
        for path in self.directory.iterdir():
            if match := _RECORD.fullmatch(path.name):
                self.versions[Checkpoint(int(match[1]), int(match[2]), match[3])] = Version(
                    Standing.UNVERIFIED
                )
            elif path.name.startswith(durable.TEMPORARY_PREFIX) or path.suffix == ".delta":
                with unless_read_only():
                    path.unlink()
        durable.sync_directory(self.directory)  # a run that was killed may have left a rename unsynced
        self.measure()

    def listed(self, *standings: Standing) -> tuple[Checkpoint, ...]:
        found = (checkpoint for checkpoint, its in self.versions.copy().items() if its.standing in standings)
        return tuple(sorted(found, key=lambda name: (name.number, name.epoch, name.root)))

    def doubted(self) -> tuple[Checkpoint, ...]:
        """Not vouched for, and yet not known to be bad."""
        versions = self.versions.copy().items()
        return tuple(each for each, its in versions if its.standing not in GOOD and not its.is_bad)

    def measure(self) -> None:
        with self._measuring:
            if self.deleted:
                return
            size = 0
            for path in self.directory.glob("*"):
                with suppress(FileNotFoundError):
                    size += path.stat().st_blocks * 512
            self._rooms.disk.set_stored(self.job, size)
            self._rooms.memory.set_stored(self.job, self._heaps.memory.stored_bytes() if self._heaps else 0)

    def open(self, checkpoint: Checkpoint, *also: Standing) -> Reader:
        with self._lock, self.guarding(checkpoint):
            if checkpoint not in self.listed(*GOOD, Standing.UNVERIFIED, *also):
                raise NoCopy(
                    f"This host has no good copy of checkpoint {checkpoint.number} of job {self.job}."
                )
            heaps, watch = self._load(), spill.Watch()
            if held := self.versions[checkpoint].held:
                if not held[2].is_clear():
                    self.drop(checkpoint)
                    raise NoCopy("The table of a draft may have lost a page.")
                return Reader(heaps, self.measure, held[2], *held[:2])
            encoded, table = read_record(self._record_path(checkpoint))
            if (version := self.versions[checkpoint]).claims_all:
                exact = Version(version.standing, was_wrong=version.was_wrong)
                self._hold(exact, heaps, encoded, table)
                watch.check()
                self.versions[checkpoint] = exact
                heaps.release(version.claim)
            return Reader(heaps, self.measure, watch, Manifest(encoded, self.job, checkpoint), table)

    def open_if_verified(self, checkpoint: Checkpoint | None) -> Reader | None:
        if checkpoint is not None and checkpoint in self.listed(*GOOD):
            with suppress(NoCopy, BadCopy):
                return self.open(checkpoint)
        return None

    def writer(self, watch: spill.Watch, in_memory: bool = False) -> PendingVersion:
        room = self._rooms.memory if in_memory else self._rooms.disk
        with self._lock:
            return PendingVersion(self._load(), self.measure, watch, room, Reservation(self.job), in_memory)

    def commit(
        self,
        writer: PendingVersion,
        manifest: Manifest,
        table: Table,
        alarms: int | None,
        delta: Delta | None = None,
    ) -> None:
        """Lists a version. If it rests on pages of others, pass `alarms` from before it took them."""
        checkpoint = manifest.checkpoint
        self._secure(writer, manifest, table)
        if not writer.in_memory:
            writer.spend(record_bytes(manifest))
            writer.file.sync()
        with self._lock:
            self._load()
            if alarms not in (None, self.alarms):
                raise NoCopy(f"A copy of job {self.job} that the new one builds on has gone bad.")
            if checkpoint in self.listed(*GOOD if writer.in_memory else [Standing.VERIFIED]):
                return
            if writer.in_memory:
                self.drop(checkpoint)  # one that was set aside
                version = Version(Standing.IN_MEMORY, delta=delta, held=(manifest, table, writer.watch))
            else:
                version = Version(Standing.VERIFIED, added=writer.written_bytes, delta=delta)
            self._list(version, writer, manifest, table)
            for bad in self.listed(Standing.SET_ASIDE):
                is_replaced = bad.number <= checkpoint.number and not writer.in_memory
                if is_replaced and self.versions[bad].was_wrong:
                    self.drop(bad)

    def persist(self, checkpoint: Checkpoint) -> None:
        """Writes a draft to the disk: only the pages that it still has, however many came before them."""
        alarms, version = self.alarms, self.versions.get(checkpoint)
        with self.open(checkpoint) as reader, self.writer(reader.watch) as writer:
            if version and version.held:
                # The writing stops if the draft is given up, or its memory would outlast a reclaim.
                writer.is_wanted = lambda: checkpoint in self.versions
                writer.reserve(int(_live_in_memory(reader.table)[1].sum()))
                self.commit(writer, reader.manifest, Table.join([reader.table]), alarms, version.delta)
        self.sweep_if_worth_it()

    def verify(self, checkpoint: Checkpoint, *also: Standing) -> bool:
        """Reads a version whole, from the disk itself."""
        with suppress(OSError):  # `open` will say
            pages.evict(self._record_path(checkpoint))
        try:
            with self.open(checkpoint, *also) as reader, self.guarding(checkpoint):
                reader.verify()
        except (NoCopy, Unreadable):
            return False
        except BadCopy:
            if Standing.SET_ASIDE in also and (version := self.versions.get(checkpoint)):
                version.is_bad = version.standing is Standing.SET_ASIDE
            return False
        except (OSError, MemoryError):
            with self._lock:
                if checkpoint in self.listed(Standing.VERIFIED):
                    self.versions[checkpoint].standing = Standing.UNVERIFIED
            raise
        return self.credit(checkpoint, *also)

    def recheck(self, reader: Reader, rows: list[int]) -> bool:
        """Whether those blocks of a version are right, as a reader sees them. Row -1 is none."""
        with suppress(BadCopy), self.guarding(reader.manifest.checkpoint):
            reader.read(np.array([row for row in rows if row >= 0], np.int64))
            return True
        return False

    def credit(self, checkpoint: Checkpoint, *also: Standing) -> bool:
        """Call once a version has been read whole. Says whether it is listed."""
        with self._lock:
            if checkpoint in self.listed(Standing.UNVERIFIED, *also):
                version = self.versions[checkpoint]
                version.standing, version.was_wrong, version.is_bad = Standing.VERIFIED, False, False
            return checkpoint in self.listed(*GOOD)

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
        with self._lock:
            self._condemn(checkpoint, reason)
            self.alarms += 1
            for version in self.versions.values():
                version.delta = None  # one may have been made from the bad page
        self._verify_all(reason)  # they may share it

    def drop(self, checkpoint: Checkpoint) -> None:
        with self._lock:
            if checkpoint not in self.versions:
                return
            heaps, version = self._load(), self.versions.pop(checkpoint)
            if not version.held:
                self._record_path(checkpoint).unlink(missing_ok=True)
                durable.sync_directory(self.directory)
            heaps.release(version.claim)
        self.sweep_if_worth_it()

    def drop_draft(self, checkpoint: Checkpoint) -> None:
        """Unless it has been saved meanwhile."""
        with self._lock:
            if checkpoint in self.listed(Standing.IN_MEMORY):
                self.drop(checkpoint)

    def compact(self) -> None:
        """Moves the newest version's pages out of zones that are mostly dead, if there are many of those."""
        if not self._compacting.acquire(blocking=False):
            return
        try:
            for checkpoint in self.listed(Standing.VERIFIED)[-1:]:
                for _ in range(compaction.MOST_ROUNDS):
                    if not self._compact(checkpoint):
                        break
        except (OSError, NoRoom, NoCopy, BadCopy) as error:
            log.info("Job %s: its copy was not compacted: %s", self.job, error)
        finally:
            self._compacting.release()

    @property
    def has_dead_pages(self) -> bool:
        return self._heaps is not None and self._heaps.disk.may_have_dead_pages

    def sweep(self, *, in_memory: bool, every_page: bool) -> None:
        """Gives back the space that was kept for later saves to overwrite."""
        if heaps := self._heaps:
            (heaps.memory if in_memory else heaps.disk).sweep(every_page=every_page)
            self.measure()

    def delete(self) -> None:
        with self._lock:
            with self._measuring:
                self.deleted = True
            self.versions.clear()
            if self._heaps:
                self._heaps.abandon()
            self._rooms.memory.set_stored(self.job, 0)
            with suppress(FileNotFoundError):
                for record in self.directory.glob("*.version"):  # first, so that none outlasts its pages
                    record.unlink()
                durable.sync_directory(self.directory)
                shutil.rmtree(self.directory)
            durable.sync_directory(self.directory.parent)
            self._rooms.disk.set_stored(self.job, 0)

    def _record_path(self, checkpoint: Checkpoint) -> Path:
        return self.directory / f"{checkpoint.epoch}-{checkpoint.number}-{checkpoint.root}.version"

    def _load(self) -> Heaps:
        if self.deleted:
            raise NoCopy(f"Job {self.job} has been dropped from this host.")
        if not (self.directory / _PAGES).exists():
            durable.make_directory(self.directory)
            (self.directory / _PAGES).touch(0o600)
            durable.sync_directory(self.directory)
        if self._heaps is None:
            heaps, watch = Heaps(self.directory / _PAGES), spill.Watch()
            for checkpoint, version in self.versions.items():
                try:
                    self._hold(version, heaps, *read_record(self._record_path(checkpoint)))
                except BadCopy as error:
                    heaps.disk.hold_all(version.claim, (self.directory / _PAGES).stat().st_size)
                    version.claims_all = True
                    self._condemn(checkpoint, error)
            watch.check()
            heaps.disk.sweep(every_page=False)
            self._heaps = heaps
        return self._heaps

    def _secure(self, writer: PendingVersion, manifest: Manifest, table: Table) -> None:
        """Brings to the disk what a new version shares with drafts, and reads back the rest (rule 4).

        A draft only tidies its memory.
        """
        try:
            if writer.in_memory:
                _gather(writer, manifest, table)
                return
            writer.rewrite(manifest, table, is_in_memory)
            writer.read_back(manifest, table, lambda its: ~writer.has_written(its), unpacks=False)
        except BadCopy as error:
            writer.watch.check()
            self._verify_all(error)
            self.alarms += 1  # even if only this one had those pages left
            raise NoCopy(f"A copy of job {self.job} that the new one builds on has gone bad.") from None

    def _list(self, version: Version, writer: PendingVersion, manifest: Manifest, table: Table) -> None:
        """Writes or replaces a version's record, and its claim."""
        former = self.versions.get(manifest.checkpoint)
        self._hold(version, writer.heaps, manifest.encoded, table)  # first, so that the watch covers it
        with ExitStack() as on_failure:
            on_failure.callback(writer.heaps.release, version.claim)
            if version.held:
                writer.watch.check()
            else:
                if former and not former.held:  # if the write fails, either record may stay
                    writer.heaps.hold(table.addresses, former.claim)
                path = self._record_path(manifest.checkpoint)
                size = write_record(path, manifest.encoded, table, writer.watch)
                self._rooms.written_bytes += writer.written_bytes + size
            on_failure.pop_all()
        self.versions[manifest.checkpoint], writer.is_listed = version, True
        if former:
            writer.heaps.release(former.claim)

    def _hold(self, version: Version, heaps: Heaps, manifest: bytes | memoryview, table: Table) -> None:
        heaps.hold(table.addresses, version.claim)
        version.size = int(heaps.disk.claimed_pages(version.claim).sum()) * PAGE + len(manifest)
        zone_bytes = heaps.disk.zone_groups * BLOCK
        version.live = live = np.zeros(len(heaps.disk.claimed_pages(version.claim)))
        for span in spill.spans(len(table.addresses)):
            some = table.addresses[span]
            some = some[(some != 0) & ~is_in_memory(some)]
            live += np.bincount(packs.offsets(some) // zone_bytes, packs.weights(some), len(live)) / PAGE

    def _compact(self, checkpoint: Checkpoint) -> bool:
        """Says whether it moved anything."""
        with self._lock:
            disk, version = self._load().disk, self.versions.get(checkpoint)
        if not version or version.live is None:
            return False
        zone_pages = disk.zone_groups * BLOCK_PAGES
        claimed, free = disk.claimed_pages(version.claim), self._rooms.disk.left() // PAGE
        free += max(disk.stored_bytes() // PAGE - int(disk.claimed_pages().sum()), 0)
        zones = compaction.zones_to_empty(version.live, zone_pages, free)
        if not len(zones):
            zones = compaction.zones_to_squeeze(version.live, claimed, free)
        if not len(zones):
            return False
        with self.open(checkpoint) as reader, self.writer(reader.watch) as writer:
            with self.guarding(checkpoint):
                writer.rewrite(
                    reader.manifest,
                    reader.table,
                    lambda its: np.isin(packs.first_slots(its) // zone_pages, zones),
                    least=1,
                )
            writer.spend(record_bytes(reader.manifest))
            writer.file.sync()
            with self._lock:
                if self.versions.get(checkpoint) is version and version.standing is Standing.VERIFIED:
                    moved = Version(Standing.VERIFIED, added=version.added, delta=version.delta)
                    self._list(moved, writer, reader.manifest, reader.table)
        self.sweep_if_worth_it()
        return True

    def sweep_if_worth_it(self) -> None:
        if heaps := self._heaps:
            for heap in (heaps.disk, heaps.memory):
                if compaction.is_worth_sweeping(heap.stored_bytes(), heap.claimed_pages()):
                    heap.sweep(every_page=heap is heaps.memory)
        self.measure()

    def _condemn(self, checkpoint: Checkpoint, reason: BadCopy) -> None:
        log.warning("Setting aside checkpoint %d of job %s: %s", checkpoint.number, self.job, reason)
        if version := self.versions.get(checkpoint):
            is_known, version.standing = version.standing is Standing.SET_ASIDE, Standing.SET_ASIDE
            version.was_wrong |= not isinstance(reason, Unreadable)
            if is_known:
                return
            if version.held:
                self.drop(checkpoint)
        self._on_damage(f"checkpoint {checkpoint.number} of job {self.job}")

    def _verify_all(self, fault: BadCopy) -> None:
        """First just where the fault was, since reading a large copy whole takes many seconds."""
        for checkpoint in self.listed(*GOOD) if fault.packs else ():
            with suppress(NoCopy, BadCopy), self.open(checkpoint) as reader, self.guarding(checkpoint):
                reader.read_back(
                    reader.manifest,
                    reader.table,
                    lambda its: np.isin(packs.packs_of(its), np.array(fault.packs, np.uint64)),
                )
        for checkpoint in self.listed(*GOOD):
            self.verify(checkpoint)

"""Follows one instance's directory from checkpoint to checkpoint, by fingerprints and not by a copy."""

from __future__ import annotations

import os
import threading
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from math import inf
from pathlib import Path
from weakref import WeakSet, ref

import msgspec

from tidepool import linux
from tidepool.checkpoint import file_systems
from tidepool.checkpoint.capture import native, outlook
from tidepool.checkpoint.capture.blocks import Blocks, Readers
from tidepool.checkpoint.capture.extracts import VirtualFileScan
from tidepool.checkpoint.capture.head_start import HeadStart
from tidepool.checkpoint.capture.held import MAX_THREADS, HeldPages, Holding, Limits
from tidepool.checkpoint.capture.idle_files import IdleFiles, Overtaken
from tidepool.checkpoint.capture.imprint import Formers, Imprint, KeptParts
from tidepool.checkpoint.capture.mappings import Mappings
from tidepool.checkpoint.capture.probe import Probe
from tidepool.checkpoint.capture.rot import RotWatch, content_words
from tidepool.checkpoint.capture.scan import Scan, require_few
from tidepool.checkpoint.capture.sealed import Ancestor, SealedCapture
from tidepool.checkpoint.disk.pages import write_all
from tidepool.checkpoint.disk.room import full_disk_as_no_room
from tidepool.checkpoint.errors import BadCopy, NoCopy, TooLarge
from tidepool.checkpoint.pages import PageSource
from tidepool.checkpoint.restore.imprinting import Imprinting
from tidepool.checkpoint.restore.pinned import PinnedFiles
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import BLOCK_PAGES, PAGE, Array, np, to_flags
from tidepool.checkpoint.tables.entries import NewEntries, require_fits
from tidepool.checkpoint.tables.manifest import (
    MAX_EXTRA_BYTES,
    NAME_BYTES,
    Manifest,
    digest_of,
    place_keys,
)
from tidepool.checkpoint.virtual_files import Extract
from tidepool.model.formats import Format
from tidepool.model.ids import JobId
from tidepool.model.job import Checkpoint

UNLIMITED = Limits()
_GROWTH = 2  # of a delta from one capture to the next, as a job's interval lengthens
_LEAST_OVERFLOW_BYTES = 128 * 2**20  # less than this goes to the page cache at once
_WORTH_A_HEAD_START = 1 / 3  # of its pages were still right at the safe point
_CAPTURES_WITHOUT = 8  # after one that was not, or a capture that was `Overtaken`
_DRAFT_BASES = 2  # the latest checkpoints that a delta can be made from, besides the saved one


@dataclass(frozen=True)
class Sealed:
    checkpoint: Checkpoint
    base: Checkpoint | None  # what a receiver must have, or a later checkpoint; None if everything is held
    size: int  # on the wire, for a first copy
    delta_size: int  # on the wire, for a holder of the saved checkpoint
    changed: int  # bytes of pages since the saved checkpoint
    is_small: bool  # it costs little to keep once it has been saved
    step_size: int  # on the wire, for a holder of the capture before it
    packed: int  # what a holder keeps of `changed`


@dataclass
class _Latest:
    imprint: Imprint
    formers: Formers
    ancestors: list[Ancestor]  # of it, the oldest first
    holding: ref[Holding]  # it goes when the snapshot does, once that is saved or a peer's draft
    kept: Holding | None  # unless it is kept whole, for XOR
    since: int  # the holding has every page that has changed since the checkpoint of this number


class Tracker:
    """Everything blocks. There is one capture at a time, and one that is not sealed changes nothing."""

    def __init__(self, job: JobId, directory: Path, overflow: Path) -> None:
        """Pages that do not fit in memory go to an unnamed file in the folder `overflow`."""
        np.unique(np.zeros(1))  # loads what would otherwise lengthen the first pause
        self.job, self.directory = job, directory
        self.key, self.held, self.mappings = native.Key(), HeldPages(overflow), Mappings()
        self.parts, self.rot = KeptParts(), RotWatch()
        self.latest: _Latest | None = None
        self.snapshots: WeakSet[SealedCapture] = WeakSet()
        self.watch = spill.Watch()  # over the tables of `latest`
        self.outlook = outlook.Outlook(self.held)
        self.probe: Probe | None = None  # of the first capture
        self.head_start: HeadStart | None = None
        self.head_starts_barred = self.putting_off_barred = 0
        self._preparing, self._is_due = threading.Lock(), False

    def adopt(
        self, manifest: Manifest, wire_bytes: int | None = None, pinned: PinnedFiles | None = None
    ) -> None:
        """Call when the directory has just been restored from that checkpoint, before the job starts.

        Every page of its virtual files is read from the copy, and verified.
        """
        is_small = manifest.page_bytes <= outlook.SMALL_BYTES
        self.latest = None
        self.outlook.packing = min(wire_bytes / max(manifest.page_bytes, 1), 1.0) if wire_bytes else 1.0
        with Capture(self, None, native.HOLD_ALL if is_small else native.HOLD_NONE, UNLIMITED) as capture:
            if pinned:
                capture.carry_copy(pinned)
            blocks = capture.in_order(NewEntries())
            places, masks = place_keys(blocks.rows["owner"], blocks.rows["position"]), blocks.rows["present"]
            if np.array_equal(places, manifest.places) and np.array_equal(
                to_flags(masks), manifest.present(np.arange(len(manifest)))
            ):
                imprint = Imprint(manifest, capture.prints, blocks.rows)
                self.advance(imprint, [], Holding(self.held, blocks.slots), is_small)

    def follow(self, pages: PageSource, wire_bytes: int | None = None) -> Callable[[], None]:
        """As `adopt`, from the pages as a restore reads them. Call the result once it has read them all."""
        imprinting = Imprinting(manifest := pages.manifest, self.key)
        pages.on_read = imprinting.take

        def finish() -> None:
            self.outlook.packing = min(wire_bytes / max(manifest.page_bytes, 1), 1.0) if wire_bytes else 1.0
            nothing = Holding(self.held, np.zeros((len(manifest), BLOCK_PAGES), np.uint32))
            self.advance(imprinting.finish(), [], nothing, is_kept=False)

        return finish

    def needs(self, directory_bytes: int) -> tuple[int, int]:
        """The memory that the next capture is likely to need, and the most that it could make use of."""
        if directory_bytes <= outlook.SMALL_BYTES:
            return 0, 0
        if (staged := self.outlook.staged_pages) is None:
            return self.outlook.changed_pages * PAGE or directory_bytes, directory_bytes
        return min(self.outlook.changed_pages * PAGE, directory_bytes), min(staged * PAGE, directory_bytes)

    def prepare(self, directory_bytes: int, memory: int) -> None:
        """Call before the job is asked for a safe point. New memory took most of a large state's pause."""
        wanted = self.needs(directory_bytes)[1] // PAGE
        if self.latest and self.outlook.staged_pages is None:  # a second may need next to none
            wanted = wanted - self.probe.unchanged_pages(self.key) if self.probe else 0
        if wanted > 0:
            self.held.prefault(wanted, memory)

    def start_ahead(self, limits: Limits) -> None:
        """Likewise, if much of the next capture will not fit in memory. A capture cuts it short."""
        with self._preparing:
            latest, changed = self.latest, self.outlook.changed_pages
            if not latest or self.held.is_filling or changed * PAGE - limits.memory < _LEAST_OVERFLOW_BYTES:
                return
            self.head_starts_barred -= 1
            if self.head_starts_barred < 0:
                self.head_start = early = HeadStart(latest.imprint, self.held, self.key)
                early.run(self.directory, limits.disk // 2, lambda: self._is_due or self.held.is_closing)

    def capture(
        self, saved: Checkpoint | None, limits: Limits = UNLIMITED, draft: Checkpoint | None = None
    ) -> Capture:
        """The part inside the pause. It holds what has changed since `draft`, or `saved`, or else everything.

        FIFOs are kept, empty; sockets and devices are left out. Raises `NoRoom` or `TooLarge`.
        """
        if self.held.is_damaged or not self.watch.is_clear():
            self.latest, self.held.is_damaged, self.watch = None, False, spill.Watch()
        self._is_due = True
        with self._preparing:
            self._is_due = False
            return Capture(self, saved, None, limits, draft)

    def advance(
        self,
        imprint: Imprint,
        ancestors: list[Ancestor],
        holding: Holding,
        is_kept: bool,
        since: int = 0,
    ) -> None:
        kept = holding if is_kept else None
        self.latest = _Latest(imprint, Formers(imprint.manifest), ancestors, ref(holding), kept, since)

    def is_crowded(self, memory: int) -> bool:
        """Whether the next capture will fit only if the last is given up, and it then holds everything."""
        latest = self.latest
        if not (latest and latest.kept is None and (holding := latest.holding())):
            return False
        wanted = (len(holding.used) + self.outlook.changed_pages) * PAGE
        return latest.imprint.manifest.page_bytes <= memory < wanted

    def shrink(self, memory: float = inf, disk: float = inf) -> None:
        """Gives back the memory that only makes later saves cheaper, and any beyond that. At any time."""
        self.held.kept = 0
        if (latest := self.latest) and latest.imprint.manifest.page_bytes > outlook.SMALL_BYTES:
            latest.kept = None
            for ancestor in latest.ancestors:
                ancestor.holding = None
        self.held.trim()
        self.held.move_out(memory, disk)

    def checkpoints(self) -> list[Checkpoint]:
        """Those whose snapshots are still in use."""
        return [snapshot.manifest.checkpoint for snapshot in self.snapshots]

    def interrupt(self) -> None:
        """Any capture, now or later, soon fails with `NoCopy`. It does not block."""
        self.held.is_closing = True

    def close(self, most_left: float = inf) -> bool:
        """Lets go of all that no snapshot needs. If they need more, it revokes them, and says so."""
        self.held.kept = 2**62  # so that all is freed at once, and not by each holding as it goes
        for ancestor in self.latest.ancestors if self.latest else ():
            ancestor.holding = None
        self.latest = self.head_start = None
        self.mappings.close()
        if is_revoked := self.held.used_bytes() > most_left:
            self.held.revoke()
        self.held.kept = 0
        self.held.trim(MAX_THREADS)
        return is_revoked


class Capture(ExitStack):
    """Seal it, or close it. A step that fails closes it."""

    def __init__(
        self,
        tracker: Tracker,
        saved: Checkpoint | None,
        hold: int | None,
        limits: Limits,
        draft: Checkpoint | None = None,
    ) -> None:
        super().__init__()
        self._tracker, self._saved, self._limits = tracker, saved, limits
        self._lock, self._watch = threading.RLock(), tracker.watch
        self._latest = latest = tracker.latest
        is_on_draft = saved and latest and latest.imprint.manifest.checkpoint == draft
        self._base = base = draft if is_on_draft else saved
        self._inherited = (
            latest.holding() if latest and latest.since <= (base.number if base else 0) else None
        )
        early, tracker.head_start = tracker.head_start, None
        self._early = early if early and latest and early.base is latest.imprint else None
        self._can_follow, had_all = self._plan()
        parts = tracker.parts.for_capture(latest.imprint if latest else None) if hold is None else None
        if hold is None:
            is_wanted = latest and tracker.outlook.wants_whole(
                latest.imprint.manifest.page_bytes, limits.memory
            )
            hold = (
                native.HOLD_ALL
                if (is_wanted or not self._can_follow) and not had_all
                else native.HOLD_CHANGED
            )
        self._has_all = had_all or hold == native.HOLD_ALL
        self._hold = hold
        self._is_open = True
        with self._step():
            self.enter_context(tracker.held.filling(limits))
            formers = latest.imprint if latest else None
            given_up = _find(latest.ancestors, base) if latest and not self._inherited else None
            dirty = given_up.dirty if given_up and hold == native.HOLD_CHANGED else None
            self._readers = Readers(
                tracker.held, tracker.key, formers, hold, parts, limits.spares_pause, self._early, dirty
            )
            self._idle = IdleFiles(self._readers, tracker.rot)
            self.callback(self._idle.close)
            self.callback(self._readers.stop)
            self.callback(tracker.mappings.turn)
            tracker.putting_off_barred -= 1
            idle = self._idle if tracker.putting_off_barred < 0 else None
            self._scan = Scan(self._readers, latest.formers if latest else None, tracker.mappings, idle)
            self._virtual_files = VirtualFileScan(self._readers, latest.formers if latest else None)
            self._scan.run(tracker.directory)

    @property
    def prints(self) -> Array:
        return self._readers.prints

    def attributes(self) -> Extract:
        """The table of attributes, as one of a snapshot's virtual files."""
        with self._step():
            self.callback(os.close, file := linux.memfd_create("attributes"))
            content = msgspec.msgpack.encode(self._scan.attributes())
            write_all(file, memoryview(content), 0)
        return Extract(file, len(content))

    def add_virtual_files(self, extracts: Mapping[str, Extract]) -> None:
        """Adds those files. Call it once, in the pause."""
        with self._step():
            self._virtual_files.run(extracts)

    def carry_copy(self, pinned: PinnedFiles) -> None:
        with self._step():
            self._virtual_files.run_over_copy(pinned)

    def seal(self, epoch: int, number: int, extra: bytes = b"") -> tuple[SealedCapture, Sealed]:
        """After the pause. The root covers `extra`. Raises `TooLarge`, `NoCopy` or `BadCopy`."""
        tracker = self._tracker
        with self._step():
            if len(extra) > MAX_EXTRA_BYTES:
                raise TooLarge(f"A checkpoint's extra may have at most {MAX_EXTRA_BYTES:,} bytes.")
            try:
                self._idle.read()
            except Overtaken:
                tracker.putting_off_barred = _CAPTURES_WITHOUT
                raise
            stamps, owners = self._stamps()
            blocks = self.in_order(entries := NewEntries())
            staged = int(np.count_nonzero(blocks.slots[blocks.rows["changed"] != 0]))
            self._name(blocks)
            words = content_words(blocks.names, blocks.rows["position"])
            tracker.rot.check(stamps, owners[self._order], words)
            tracker.outlook.learn(blocks, is_first=self._latest is None)
            manifest = _manifest(tracker.job, epoch, number, extra, entries, blocks)
            imprint = Imprint(manifest, self.prints, blocks.rows)
            ancestors = self._ancestors(blocks)
            is_kept = self._has_all and tracker.outlook.wants_whole(manifest.page_bytes, self._limits.memory)
            origin = _find(ancestors, self._base) if self._can_follow and not is_kept else None
            wanted = blocks.rows["present"] & (origin.dirty if origin else 0xFFFF)
            holding = Holding(tracker.held, self._slots_of(blocks, wanted))
            if self._latest:
                pending = len(self._inherited.used) if self._inherited and not self._latest.kept else 0
                beside = 2 * len(holding.used) if is_kept else pending
                tracker.outlook.staged_pages = staged = min(_GROWTH * staged, manifest.page_bytes // PAGE)
                tracker.outlook.keep_memory(staged + beside, self._limits.memory)
            elif self._virtual_files.probe and manifest.page_bytes > outlook.SMALL_BYTES:
                tracker.probe = self._virtual_files.probe()
                tracker.held.kept = min(tracker.held.kept, manifest.page_bytes // PAGE - tracker.probe.pages)
            base = None if len(holding.used) * PAGE == manifest.page_bytes else self._base
            since = base.number if base else 0
            served = [each for each in ancestors if each.manifest.checkpoint.number >= since]
            snapshot = SealedCapture(imprint, holding, served, tracker.held, tracker.key)
            size, tracker.outlook.packing = snapshot.size(tracker.outlook.packing)
            changed = snapshot.changed_bytes(_find(ancestors, self._saved))
            stepped = snapshot.changed_bytes(ancestors[-1]) if len(ancestors) > 1 else changed
            # Only one of the two deltas is sampled, and the other is estimated.
            if delta_size := snapshot.delta_size(self._saved):
                step_size = delta_size * max(stepped, 1) // max(changed, 1)
            else:
                step_size = snapshot.delta_size(base) or size
                delta_size = min(step_size + int(max(changed - stepped, 0) * tracker.outlook.packing), size)
            self._watch.check()
            tracker.advance(imprint, ancestors, holding, is_kept, since)
            if self._early and self._early.share_used_by(holding) < _WORTH_A_HEAD_START:
                tracker.head_starts_barred = _CAPTURES_WITHOUT
            tracker.snapshots.add(snapshot)
            self.close()
        is_small = manifest.page_bytes <= outlook.SMALL_BYTES
        return snapshot, Sealed(
            manifest.checkpoint,
            base,
            size,
            delta_size,
            changed,
            is_small,
            step_size,
            int(changed * snapshot.packing),
        )

    def close(self) -> None:
        """Harmless during or after `seal`, and when repeated."""
        with self._lock:
            self._is_open, self._latest, self._inherited = False, None, None
            super().close()
            self._early = None

    def in_order(self, entries: NewEntries) -> Blocks:
        """Lists the entries, and returns the manifest's rows."""
        found, blocks = self._virtual_files.beside(*self._scan.finish())
        for entry in found:
            entries.append(entry)
        rows = blocks.rows
        order = np.flatnonzero((rows["present"] != 0) & (rows["owner"] >= 0))
        require_few(blocks=len(order), pages=int(np.count_nonzero(to_flags(rows["present"][order]))))
        keys = place_keys(rows["owner"][order], rows["position"][order])
        is_in_order = len(order) == len(rows) and (np.diff(keys) > 0).all()
        self._order: Array = order if is_in_order else order[np.argsort(keys, kind="stable")]
        return blocks if is_in_order else blocks.take(self._order)

    def _stamps(self) -> tuple[Array, Array]:
        """Of the directory's files and then the virtual ones, with the index of each block's."""
        (stamps, owners), (more, theirs) = self._scan.stamps(), self._virtual_files.stamps()
        if not file_systems.is_local(self._tracker.directory):
            stamps = np.zeros_like(stamps)
        return np.concatenate([stamps, more]), np.concatenate([owners, theirs + len(stamps)])

    def _plan(self) -> tuple[bool, bool]:
        """Whether what has changed since its base is known, and whether all is held."""
        if not (latest := self._latest):
            return False, False
        manifest, inherited = latest.imprint.manifest, self._inherited
        can_follow = self._base == manifest.checkpoint or _find(latest.ancestors, self._base) is not None
        had_all = inherited is not None and len(inherited.used) * PAGE == manifest.page_bytes
        return can_follow, had_all

    def _name(self, blocks: Blocks) -> None:
        """The scan has named all but the blocks that are as they were."""
        if self._latest:
            is_same = ~blocks.names[:, -2:].any(axis=1)
            formers = blocks.rows["former"][~is_same]
            try:  # later names rest on these
                self._latest.imprint.manifest.check_root()
                self._tracker.parts.check(self._latest.imprint, formers[formers >= 0])
            except BadCopy:
                self._tracker.held.is_damaged = True
                raise
            names = self._latest.imprint.manifest.names.view(np.uint8).reshape(-1, NAME_BYTES)
            blocks.names[is_same] = names[blocks.rows["former"][is_same]]

    def _ancestors(self, blocks: Blocks) -> list[Ancestor]:
        if not (latest := self._latest):
            return []
        rows = len(latest.imprint.manifest)
        own = np.arange(rows, dtype=np.int32), np.zeros(rows, np.uint16)
        line = [*latest.ancestors, Ancestor(latest.imprint.manifest, *own, latest.imprint, latest.kept)]
        names = [each.manifest.checkpoint for each in line]
        line = line[names.index(self._saved) :] if self._saved in names else line
        kept = []
        for age, each in enumerate(reversed(line)):
            is_saved = each.manifest.checkpoint == self._saved
            if is_saved or age < _DRAFT_BASES:
                kept.append(each.then(blocks.rows["former"], blocks.rows["changed"]))
                if age and not is_saved:
                    kept[-1].imprint = kept[-1].holding = None
        return kept[::-1]

    def _slots_of(self, blocks: Blocks, wanted: Array) -> Array:
        """`wanted` has a bit for each page. One that has not changed stays where it was."""
        slots, rows = blocks.slots, blocks.rows
        if self._inherited and self._hold == native.HOLD_CHANGED:
            some = np.flatnonzero(wanted & ~rows["changed"])
            inherited = self._inherited.slots[rows["former"][some]]
            slots[some] = np.where(to_flags(rows["changed"][some]), slots[some], inherited)
        flags = to_flags(wanted)
        slots *= flags
        assert np.count_nonzero(slots) == np.count_nonzero(flags)
        return slots

    @contextmanager
    def _step(self) -> Iterator[None]:
        with self._lock, full_disk_as_no_room(), ExitStack() as on_failure:
            if not self._is_open:
                raise NoCopy("The capture has been given up.")
            on_failure.callback(self.close)
            with self._tracker.held.working(), self._watch.explaining():
                yield
            on_failure.pop_all()


def _find(ancestors: list[Ancestor], checkpoint: Checkpoint | None) -> Ancestor | None:
    return next((each for each in ancestors if each.manifest.checkpoint == checkpoint), None)


def _manifest(
    job: JobId, epoch: int, number: int, extra: bytes, entries: NewEntries, blocks: Blocks
) -> Manifest:
    listed = entries.finish(iter(np.bincount(blocks.rows["owner"], minlength=len(entries)).tolist()))
    fields = Format.MANIFEST.version, job, epoch, number, extra
    head = np.frombuffer(msgspec.msgpack.encode((*fields, None, None, None)), np.uint8)[
        :-3
    ]  # of a `Document`
    columns = blocks.rows["position"].astype("<u4").view(np.uint8), blocks.names.reshape(-1)
    encoded = spill.joined(
        [head, *listed, *(part for each in columns for part in spill.as_msgpack(each.data))]
    )
    require_fits(len(encoded) - sum(map(len, columns)))
    root = digest_of(spill.pieces(encoded.data)).hex()
    return Manifest(encoded.data, job, Checkpoint(epoch, number, root))

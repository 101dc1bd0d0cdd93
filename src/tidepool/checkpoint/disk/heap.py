"""Which of a job's slots are in use, on the disk and in memory. All of its versions share them.

One rule makes it safe: a slot is never written or freed while a claim covers it. Every record on disk,
every reader and every writer has a claim. Slots come in *groups* of sixteen, and groups in *zones*. A zone
is filled from start to end, and is overwritten once nothing in it is claimed. See journal/page-log.md.
"""

from __future__ import annotations

import os
import threading
from pathlib import Path
from weakref import finalize

from tidepool import linux
from tidepool.checkpoint.disk.pages import IN_MEMORY, PageFile, punch_hole
from tidepool.checkpoint.disk.read_back import ReadBack
from tidepool.checkpoint.disk.room import unless_read_only
from tidepool.checkpoint.packs import slots_under
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import (
    BLOCK,
    BLOCK_PAGES,
    PAGE,
    Array,
    equal_runs,
    np,
    to_flags,
    to_masks,
)

ZONE_GROUPS = 16  # 1 MiB
_ALL = 0xFFFF


class SlotSet:
    """Stands for a set of slots."""


class Heap:
    """The slots of one file. A set of them is one mask for each group."""

    def __init__(self, path: Path, first_slot: int, zone_groups: int) -> None:
        self.read_back = ReadBack()
        self.zone_groups = zone_groups
        self.may_have_dead_pages = True
        self._path: Path | None = path
        self._first_slot = first_slot
        self._lock = threading.Lock()
        self._claims: dict[SlotSet, Array] = {}

    def hold(self, slots: Array, claim: SlotSet) -> None:
        """Those that are this file's. The caller makes sure that they are claimed already."""
        masks = self._masks_of(slots)
        with self._lock:
            self._add(claim, masks)

    def hold_all(self, claim: SlotSet, size: int) -> None:
        """Every slot of a file of that size."""
        with self._lock:
            self._add(claim, np.full(-(-size // BLOCK), _ALL, "<u2"))

    def allocate(self, claim: SlotSet, count: int) -> Array:
        """Adds the lowest free zones to the claim, and returns their groups: at least `count` of them."""
        with self._lock:
            taken = self._taken()
            taken = _padded(taken, len(taken) + count + self.zone_groups, self.zone_groups)
            is_free = np.repeat(~taken.reshape(-1, self.zone_groups).any(axis=1), self.zone_groups)
            is_free[0] = False  # slot 0 stands for zeros
            groups = np.flatnonzero(is_free)
            groups = groups[groups // self.zone_groups <= groups[count - 1] // self.zone_groups]
            masks = np.zeros(groups[-1] + 1, "<u2")
            masks[groups] = _ALL
            self._add(claim, masks)
            self.read_back.forget_sums(groups)
        return np.asarray(groups + self._first_slot // BLOCK_PAGES)

    def release(self, claim: SlotSet, *, sweep: bool) -> None:
        with self._lock:
            if (masks := self._claims.pop(claim, None)) is not None:
                freed = masks & ~_padded(self._taken(), len(masks))[: len(masks)]
                if sweep:
                    self._punch(freed)
                self.may_have_dead_pages |= bool(freed.any())

    def claimed_pages(self, claim: SlotSet | None = None) -> Array:
        """In each zone: of that claim, or of any."""
        with self._lock:
            masks = self._claims.get(claim, np.zeros(0, "<u2")) if claim else self._taken()
        counts = np.concatenate(
            [[], *(to_flags(masks[span]).sum(axis=1) for span in spill.spans(len(masks)))]
        )
        pages: Array = _padded(counts.astype(np.int64), 0, self.zone_groups).reshape(-1, self.zone_groups)
        totals: Array = pages.sum(axis=1)
        return totals

    def stored_bytes(self) -> int:
        try:
            return self._path.stat().st_blocks * 512 if self._path else 0
        except FileNotFoundError:
            return 0

    def sweep(self, *, every_page: bool) -> None:
        """Gives back the space of free zones, or of every page that is not claimed. The second is slow."""
        with self._lock:
            if not (self._path and self.may_have_dead_pages and self._path.exists()):
                return
            taken = _padded(self._taken(), self._path.stat().st_size // BLOCK + 1, self.zone_groups)
            zones = taken.reshape(-1, self.zone_groups)
            if not every_page:
                zones[zones.any(axis=1)] = _ALL
            self._punch(~taken)
            self.may_have_dead_pages = not every_page

    def abandon(self) -> None:
        """The file is about to be deleted, and its name may then be another heap's."""
        with self._lock:
            self._path = None

    def _masks_of(self, slots: Array) -> Array:
        own = slots[(slots > self._first_slot) & (slots < self._first_slot + IN_MEMORY)] - self._first_slot
        flags = np.zeros((int(own.max()) // BLOCK_PAGES + 1 if len(own) else 0) * BLOCK_PAGES, bool)
        flags[own] = True
        return to_masks(flags)

    def _add(self, claim: SlotSet, masks: Array) -> None:
        if len(masks):
            merged = self._claims[claim] = _padded(self._claims.get(claim, masks), len(masks))
            merged[: len(masks)] |= masks

    def _taken(self) -> Array:
        taken = np.zeros(max(map(len, self._claims.values()), default=0), "<u2")
        for masks in self._claims.values():
            taken[: len(masks)] |= masks
        return taken

    def _punch(self, masks: Array) -> None:
        if not (self._path and masks.any() and self._path.exists()):
            return
        self.read_back.forget_sums(np.flatnonzero(masks))
        with unless_read_only(), self._path.open("r+b", buffering=0) as file:
            for span in spill.spans(len(masks)):
                flags = to_flags(masks[span]).reshape(-1)
                for start, stop in equal_runs(flags):
                    if flags[start]:
                        punch_hole(file.fileno(), span.start * BLOCK + start * PAGE, (stop - start) * PAGE)


class Heaps:
    """A job's two: one on the disk, and one in memory for the pages of its drafts."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._memory = linux.memfd_create("drafts")
        self._close_memory = finalize(self, os.close, self._memory)
        self.disk = Heap(path, 0, ZONE_GROUPS)
        self.memory = Heap(Path(f"/proc/self/fd/{self._memory}"), IN_MEMORY, 1)

    def open(self, mode: int = os.O_RDWR) -> PageFile:
        return PageFile(os.open(self._path, mode), os.dup(self._memory))

    def hold(self, addresses: Array, claim: SlotSet) -> None:
        """All of every pack that has one of a table's pages."""
        for span in spill.spans(len(addresses)):
            slots = slots_under(addresses[span].reshape(-1))
            for heap in (self.disk, self.memory):
                heap.hold(slots, claim)

    def release(self, claim: SlotSet, *, sweep: bool = False) -> None:
        """Its space is kept for the next save to overwrite, unless it is swept."""
        for heap in (self.disk, self.memory):
            heap.release(claim, sweep=sweep)

    def abandon(self) -> None:
        for heap in (self.disk, self.memory):
            heap.abandon()
        self._close_memory()


def _padded(values: Array, at_least: int, multiple: int = 1) -> Array:
    """A copy, with zeros after it."""
    padded = np.zeros(-(-max(len(values), at_least) // multiple) * multiple, values.dtype)
    padded[: len(values)] = values
    return padded
